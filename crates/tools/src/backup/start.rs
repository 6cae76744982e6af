//! Starting a node on a backup, which first restores the latest generation there.

use roost_format::keys;
use roost_node::world::World;
use roost_node::{Config, Inspector, Node, StaysOut};

use super::{Event, Restore, Stopped, is_unrestored_backup};

/// The same as [`Node::start`] on any other prefix, and with no further request.
pub async fn start_node(config: Config, world: World) -> Result<Node, StaysOut> {
    match Node::start(config.clone(), world.clone()).await {
        Err(StaysOut::Damaged(damaged)) if damaged.key == keys::FLEET => {}
        started => return started,
    }
    let open = |per_s| Inspector::new(world.host.clone(), world.bucket.clone(), per_s);
    let (backup, target) = (open(config.bucket_reads_per_s), open(config.bucket_writes_per_s));
    if is_unrestored_backup(&backup).await {
        tracing::warn!("this prefix is a backup; restoring its latest generation beside it");
        let tell = |event| {
            if let Event::Unreadable(name, damaged) = event {
                tracing::error!(%name, %damaged, "a database is damaged in the backup");
            }
        };
        match Box::pin(Restore { backup, target, generation: None }.run(tell)).await {
            Ok(it) => tracing::info!(it.generation, it.databases, it.stale, it.damaged, "restored"),
            Err(Stopped::Unreadable(it) | Stopped::TargetGarbles(it)) => return Err(it.into()),
            // Another node may have finished it. Otherwise the next start says what is wrong.
            Err(stopped) => tracing::info!(?stopped, "did not restore"),
        }
    }
    Node::start(config, world).await
}
