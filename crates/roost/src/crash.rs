//! What a node does between a crash in SQLite and the end of its process.
//!
//! A thread is set aside when the node starts, with a runtime, a bucket client and a network of its
//! own. After a crash it stops the node, and sends the evidence three ways at once: to the peers, to
//! the bucket, and to a file that the next process of this fleet in this directory sends again.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};
use roost_cli::Place;
use roost_format::{CrashRecord, Evidence, Stored};
use roost_host::{CloudBucket, Handles, ScratchFile, TcpNetwork};
use roost_node::{CrashExit, Node};
use tokio::runtime::Builder;
use tokio::sync::oneshot;
use tokio::time::timeout;

/// It adds this much to a failover at the worst, when the bucket or the disk does not answer.
const REPORT_LIMIT: Duration = Duration::from_secs(2);

/// Call it before the node is given any SQL.
pub async fn prepare(
    node: &Node,
    place: &Place,
    network: &TcpNetwork,
    disk: ScratchFile,
    data: &Path,
) -> Result<()> {
    if roost_engine::HAS_DELIBERATE_CRASHES {
        tracing::warn!("this is a test build, which any client can crash with roost_crash()");
    }
    let file = data.join(format!("crash-{}", node.fleet_id()));
    resend_earlier_report(node, disk.clone(), file.clone()).await;

    let runtime = Builder::new_current_thread().enable_all().build()?;
    let exit = {
        let _entered = runtime.enter();
        let handles = Handles::shared();
        let bucket =
            CloudBucket::new(place.bucket.clone(), place.endpoint.as_deref(), handles.clone());
        let (bucket, network) = (Arc::new(bucket?), Arc::new(network.twin_on(&handles)));
        CrashExit { host: Arc::new(handles), bucket, network }
    };
    let (node, (ready, is_ready)) = (node.clone(), oneshot::channel());
    thread::Builder::new().name("crash".into()).spawn(move || {
        let report = |evidence| runtime.block_on(report(&node, evidence, exit, disk, file));
        roost_engine::report_crash_with(|| _ = ready.send(()), report);
    })?;
    is_ready.await.context("cannot catch crashes")
}

async fn report(
    node: &Node,
    evidence: Evidence,
    exit: CrashExit,
    disk: ScratchFile,
    file: PathBuf,
) {
    let report = node.halt_after_crash(evidence);
    // Only the process is about to end, so the kernel's cache is safe enough.
    let bytes = report.encode();
    let saved = disk.run(move || {
        file.parent().map_or(Ok(()), fs::create_dir_all)?;
        fs::write(&file, &bytes)
    });
    let delivered = async { tokio::join!(node.report_crash(report, exit), saved) };
    if timeout(REPORT_LIMIT, delivered).await.is_err() {
        tracing::error!("the report of the crash may not have reached the bucket or the disk");
    }
}

/// Sending it twice changes nothing, even if it has been lifted since.
async fn resend_earlier_report(node: &Node, disk: ScratchFile, file: PathBuf) {
    let read = disk.run({
        let file = file.clone();
        move || Ok(CrashRecord::decode(&fs::read(&file)?).ok())
    });
    if let Ok(Ok(Some(report))) = timeout(REPORT_LIMIT, read).await {
        let resent = node.resend_crash(report);
        tokio::spawn(async move {
            resent.await;
            disk.run(move || fs::remove_file(&file)).await.ok();
        });
    }
}
