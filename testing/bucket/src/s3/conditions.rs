//! `If-Match` and `If-None-Match`.

use s3s::dto::{self, ETagCondition};
use s3s::{S3Result, s3_error};

use crate::inject::Access;
use crate::store::{Condition, ETag};

pub(super) fn quoted(etag: ETag) -> Option<dto::ETag> {
    Some(dto::ETag::Strong(etag.to_string()))
}

pub(super) fn of_write(
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
) -> S3Result<(Condition, Access)> {
    let condition = match (if_match, if_none_match) {
        (None, None) => return Ok((Condition::Always, Access::Write)),
        (None, Some(ETagCondition::Any)) => Condition::Absent,
        (Some(ETagCondition::Any), None) => Condition::Present,
        (Some(ETagCondition::ETag(etag)), None) => Condition::Matches(etag.into_value()),
        _ => return Err(s3_error!(NotImplemented, "A write takes If-Match or If-None-Match: *.")),
    };
    Ok((condition, Access::ConditionalWrite))
}

pub(super) fn check_read(
    current: ETag,
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
) -> S3Result<()> {
    let matches = |condition: ETagCondition| {
        condition.as_etag().is_none_or(|etag| etag.value() == current.to_string())
    };
    if !if_match.is_none_or(matches) {
        Err(s3_error!(PreconditionFailed))
    } else if if_none_match.is_some_and(matches) {
        let (mut unchanged, name) = (s3_error!(NotModified), format!("\"{current}\""));
        let name = name.try_into().expect("an ETag fits a header");
        unchanged.set_headers([(http::header::ETAG, name)].into_iter().collect());
        Err(unchanged)
    } else {
        Ok(())
    }
}
