//! Exports and imports that are too large, or too slow, to be over before something else happens.

use futures::future::join;
use futures::{StreamExt, stream};
use roost_format::keys;
use roost_node::{Account, Config, Export, Failure, Node};
use roost_sim::check::Moment;
use roost_sim::clients::Effect;
use roost_sim::world::Machine;

use crate::stage::{Stage, config, name, play, seconds};

/// The database holds five, twice each.
const BLOBS: usize = 5;

/// Slices of 256 KB, and a checkpoint after every blob.
fn small() -> Config {
    Config { cache_bytes: 8 << 20, slice_bytes: 256 << 10, sleep_after: seconds(5), ..config() }
}

async fn write_blobs(stage: &Stage, bytes: usize) {
    for _ in 0..BLOBS {
        stage.write(0, Effect::Blob { bytes }).await;
        stage.sim.sleep(seconds(2)).await;
    }
}

async fn begin_export(stage: &Stage, via: Machine, database: usize) -> Export {
    stage
        .call(via, async move |node: Node| node.export(&Account::own(&name(database))).await)
        .await
        .unwrap()
}

async fn finish(export: Export) -> Result<Vec<u8>, Failure> {
    let chunks: Result<Vec<_>, _> = export.chunks.collect::<Vec<_>>().await.into_iter().collect();
    chunks.map(|chunks| chunks.concat())
}

async fn import(stage: &Stage, via: Machine, file: &[u8]) -> bool {
    let file = stream::iter([Ok::<_, Failure>(file.to_vec().into())]);
    stage
        .call(via, async |node: Node| {
            node.import(&Account::own(&name(1)), roost_node::Caller::ANY_WRITER, None, file).await
        })
        .await
        .is_ok()
}

fn unnamed_layers(stage: &Stage, database: usize) -> usize {
    let named = stage.audit.record(&name(database)).unwrap().layers.len();
    stage.bucket.keys(&keys::layers(&name(database))).len() - named
}

#[test]
fn a_slow_export_keeps_its_layers_through_merges_and_breaks_off_at_a_deletion() {
    play(2, small(), async |stage| {
        // More than an export reads ahead.
        write_blobs(&stage, 1_300_000).await;
        let via = stage.all_but(stage.owner(0))[0];
        let expected = finish(begin_export(&stage, via, 0).await).await.unwrap();
        let mut slow = begin_export(&stage, via, 0).await;
        let mut file = Vec::new();
        let dawdle = async {
            for _ in 0..4 {
                file.extend(slow.chunks.next().await.unwrap().unwrap());
                stage.sim.sleep(seconds(30)).await;
            }
        };
        join(dawdle, write_blobs(&stage, 1_300_000)).await;
        assert!(unnamed_layers(&stage, 0) > 0);
        file.extend(finish(slow).await.unwrap());
        assert!(file == expected);
        stage.until(|| unnamed_layers(&stage, 0) == 0).await;

        let doomed = begin_export(&stage, via, 0).await;
        stage
            .call(via, async |node: Node| node.delete(&Account::own(&name(0)), None).await)
            .await
            .unwrap();
        stage.until(|| unnamed_layers(&stage, 0) == 0).await;
        assert!(matches!(finish(doomed).await, Err(Failure::Retry(_))));
    });
}

#[test]
fn an_import_outlives_its_owner_and_leaves_nothing_when_its_own_node_dies() {
    play(3, small(), async |stage| {
        write_blobs(&stage, 200_000).await;
        let file = finish(begin_export(&stage, Machine(0), 0).await).await.unwrap();
        stage.write(1, Effect::Row { bytes: 10 }).await;
        let [via, last] = stage.all_but(stage.owner(1))[..] else { unreachable!() };

        let kill_the_owner = async {
            while stage.audit.next(Moment::LayerWritten).await != via {}
            stage.crash(stage.owner(1));
        };
        assert!(join(import(&stage, via, &file), kill_the_owner).await.0);
        let imported = stage.audit.record(&name(1)).unwrap();
        assert!(imported.layers.len() > 4);
        assert!(finish(begin_export(&stage, last, 1).await).await.unwrap() == file);

        let kill_the_importer = async {
            while stage.audit.next(Moment::LayerWritten).await != via {}
            stage.crash(via);
        };
        assert!(!join(import(&stage, via, &file), kill_the_importer).await.0);
        assert!(unnamed_layers(&stage, 1) > 0);
        stage.sim.sleep(seconds(420)).await;
        assert_eq!(unnamed_layers(&stage, 1), 0);
        assert_eq!(stage.audit.record(&name(1)).unwrap().layers, imported.layers);
    });
}
