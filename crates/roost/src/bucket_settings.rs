//! A node's looks at the settings of its bucket: one as it starts, and more for as long as it runs.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use roost_cli::Place;
use roost_format::keys;
use roost_host::settings::{FEW_ATTEMPTS, Finding, Grade, MANY_ATTEMPTS, Review, Survey, Witness};
use tokio::time::sleep;

/// The pause between two looks doubles from the first of these to the second. Settings are most often
/// changed just after a deploy.
const FIRST_PAUSE: Duration = Duration::from_secs(15);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// Says in the log if the bucket is set to lose data, or to keep too much. Fails if a lifecycle rule loses data.
pub async fn check(place: &Place, allow_expiry: bool) -> Result<()> {
    if let Some(warning) = place.bucket.warning_of_its_zone() {
        tracing::warn!("{warning}");
    }
    // The store may be failing for now. And at a fleet's first start, `fleet` is not there yet.
    let review = review(place, MANY_ATTEMPTS).await?;
    let verdict = if allow_expiry { Ok(()) } else { require_no_expiry(&review) };
    for (setting, Finding { grade, detail }) in review.findings() {
        match grade {
            Grade::Failed => tracing::error!(setting, detail, "the bucket is unfit for a fleet"),
            Grade::Warning => tracing::warn!(setting, detail, "a setting of the bucket is costly"),
            Grade::Unknown => tracing::info!(setting, detail, "a setting of the bucket is unknown"),
            Grade::Ok => {}
        }
    }
    verdict
}

/// Fails once the bucket has been given a lifecycle rule that loses data. Such a rule would remove the
/// seals that fence old owners, and whole databases with every sign that they had existed.
pub async fn watch(place: &Place) -> Result<Infallible> {
    let mut pause = FIRST_PAUSE;
    loop {
        sleep(pause).await;
        require_no_expiry(&review(place, FEW_ATTEMPTS).await?)?;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}

fn require_no_expiry(Review { lifecycle, .. }: &Review) -> Result<()> {
    ensure!(
        lifecycle.grade != Grade::Failed,
        "{}; remove that lifecycle rule, or pass --allow-expiry",
        lifecycle.detail
    );
    Ok(())
}

async fn review(place: &Place, attempts: u32) -> Result<Review> {
    let (bucket, endpoint) = (place.bucket.clone(), place.endpoint.clone());
    let review = async move {
        let witness = Witness::Existing(keys::FLEET.into());
        match Survey::begin(&bucket, endpoint.as_deref(), witness, attempts).await {
            Ok(survey) => survey.review(keys::ROOTS, keys::Layout::spellings),
            Err(why) => Review::unknown(&why),
        }
    };
    Ok(tokio::spawn(review).await?)
}
