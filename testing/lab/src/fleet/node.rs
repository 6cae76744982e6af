//! One node through all its lives: started, signalled, wiped and started again.

use std::path::PathBuf;
use std::process::{Command, ExitStatus};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio_util::task::AbortOnDropHandle;

use super::disk::{self, Disk, DiskCopy};
use super::network::Addresses;
use super::process::Process;
use super::shim::Shim;
use super::{node_name, until, usage};

/// How long a node may take to obey a signal, a drain included.
const SIGNAL_LIMIT: Duration = Duration::from_secs(60);
/// How long a new process may take to load its libraries.
const LOADING: Duration = Duration::from_secs(1);

pub struct Node {
    pub index: usize,
    pub name: String,
    pub addresses: Addresses,
    disk: Disk,
    pub(super) log: PathBuf,
    clock: Option<Mutex<Shim>>,
    disk_hangs: Option<Mutex<Shim>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    life: Option<Life>,
    lives: u32,
    cpu_of_past_lives: Duration,
    disk_fills: i32,
}

impl State {
    fn limit_files(&self) -> Result<()> {
        let pid = self.life.as_ref().and_then(|life| life.process.pid());
        pid.map_or(Ok(()), |pid| disk::set_full(pid, self.disk_fills > 0))
    }
}

struct Life {
    process: Process,
    began: Instant,
    told_to_end: bool,
    /// Freezes may overlap, and the last to end thaws the node.
    freezes: u32,
    proxy: Option<AbortOnDropHandle<()>>,
}

impl Life {
    fn is_settled(&self) -> bool {
        !self.told_to_end && self.began.elapsed() > LOADING
    }
}

impl Node {
    pub(super) fn new(
        index: usize,
        addresses: Addresses,
        data: PathBuf,
        log: PathBuf,
        clock: Option<Shim>,
        disk_hangs: Option<Shim>,
    ) -> Self {
        let (clock, disk_hangs) = (clock.map(Mutex::new), disk_hangs.map(Mutex::new));
        Self {
            index,
            name: node_name(index),
            addresses,
            disk: Disk::new(data),
            log,
            clock,
            disk_hangs,
            state: Mutex::default(),
        }
    }

    /// Adds what makes `roost serve` this node.
    pub(super) fn identify(&self, command: &mut Command) {
        command
            .args(["--name", &self.name])
            .args(["--listen", &self.addresses.client.to_string()])
            .args(["--peer-listen", &self.addresses.peer.to_string()])
            .arg(format!("--endpoint=http://{}", self.addresses.bucket))
            .arg("--data")
            .arg(&self.disk.path)
            // This is how the bucket tells its callers apart.
            .env("AWS_ACCESS_KEY_ID", &self.name);
        for shim in self.clock.iter().chain(&self.disk_hangs) {
            shim.lock().install(command);
        }
    }

    pub(super) fn begin_life(
        &self,
        process: Process,
        proxy: Option<AbortOnDropHandle<()>>,
    ) -> Result<()> {
        let mut state = self.state.lock();
        state.life =
            Some(Life { process, began: Instant::now(), told_to_end: false, freezes: 0, proxy });
        state.lives += 1;
        state.limit_files()
    }

    /// The number of its present life, if it is running.
    pub fn life(&self) -> Option<u32> {
        let state = self.state.lock();
        state.life.as_ref().map(|_| state.lives)
    }

    /// Sends SIGKILL or SIGTERM.
    pub fn tell_to_end(&self, signal: Signal) -> Result<()> {
        self.with_life(|life| {
            // One that is gone already went on its own, and must be found out.
            life.told_to_end |= life.process.exit()?.is_none();
            life.process.signal(signal)
        })
        .unwrap_or(Ok(()))
    }

    /// Waits until a node that was told to end has. `None` if it was not running.
    pub async fn ended(&self) -> Result<Option<ExitStatus>> {
        let is_gone = async || {
            self.ensure_no_crash()?;
            self.with_life(|life| Ok(life.process.exit()?.is_some())).unwrap_or(Ok(true))
        };
        until(SIGNAL_LIMIT, is_gone).await.with_context(|| format!("ending {}", self.name))?;
        let mut life = {
            let mut state = self.state.lock();
            let Some(life) = state.life.take() else { return Ok(None) };
            state.cpu_of_past_lives += life.process.cpu();
            life
        };
        // The next life may want the proxy's port at once.
        if let Some(proxy) = life.proxy.take() {
            proxy.abort();
            _ = proxy.await;
        }
        life.process.exit()
    }

    /// Fails, once, if the process has ended without being told to.
    pub fn ensure_no_crash(&self) -> Result<()> {
        let mut state = self.state.lock();
        let Some(life) = state.life.as_mut().filter(|life| !life.told_to_end) else {
            return Ok(());
        };
        let Some(status) = life.process.exit()? else { return Ok(()) };
        let cpu = life.process.cpu();
        state.cpu_of_past_lives += cpu;
        state.life = None;
        bail!("{} EXITED ON ITS OWN ({status}); see {}", self.name, self.log.display())
    }

    pub async fn freeze(&self) -> Result<()> {
        self.with_life(|life| {
            life.freezes += 1;
            life.process.signal(Signal::STOP)
        })
        .transpose()?;
        let is_still = async || self.with_life(|life| life.process.is_still()).unwrap_or(Ok(true));
        until(SIGNAL_LIMIT, is_still).await.with_context(|| format!("freezing {}", self.name))
    }

    pub fn thaw(&self) -> Result<()> {
        self.with_life(|life| {
            life.freezes = life.freezes.saturating_sub(1);
            if life.freezes == 0 { life.process.signal(Signal::CONT) } else { Ok(()) }
        })
        .unwrap_or(Ok(()))
    }

    pub fn jump_clock(&self, seconds: f64) -> Result<()> {
        self.steer(self.clock.as_ref(), (seconds * 1e9) as i64)
    }

    /// Adds a fault that keeps the disk hung, through restarts too, or takes one away.
    pub fn hang_disk(&self, change: i64) -> Result<()> {
        self.steer(self.disk_hangs.as_ref(), change)
    }

    fn steer(&self, shim: Option<&Mutex<Shim>>, change: i64) -> Result<()> {
        let mut shim = shim.context("the node was not prepared for this fault")?.lock();
        shim.add(change)?;
        // A process that is just starting or ending has nothing mapped.
        let settled = self.with_life(|life| life.process.pid().filter(|_| life.is_settled()));
        settled.flatten().map_or(Ok(()), |pid| shim.ensure_used_by(pid))
    }

    pub fn wipe(&self) -> Result<()> {
        self.idle_disk()?.wipe().with_context(|| format!("wiping {}", self.name))
    }

    pub async fn copy_disk(&self) -> Result<DiskCopy> {
        self.disk.copy().await
    }

    pub fn restore_disk(&self, copy: &DiskCopy) -> Result<()> {
        self.idle_disk()?.restore(copy)
    }

    /// Adds a fault that keeps the disk full, through restarts too, or takes one away.
    pub fn fill_disk(&self, change: i32) -> Result<()> {
        let mut state = self.state.lock();
        state.disk_fills += change;
        state.limit_files()
    }

    /// Ends every fault that fills or hangs the disk.
    pub(super) fn mend_disk(&self) -> Result<()> {
        self.state.lock().disk_fills = 0;
        self.disk_hangs.as_ref().map_or(Ok(()), |shim| shim.lock().reset())
    }

    fn idle_disk(&self) -> Result<&Disk> {
        ensure!(self.life().is_none(), "{} is running, and using its disk", self.name);
        Ok(&self.disk)
    }

    /// Over all its lives.
    pub fn cpu(&self) -> Duration {
        let state = self.state.lock();
        state.cpu_of_past_lives + state.life.as_ref().map_or(Duration::ZERO, |l| l.process.cpu())
    }

    pub fn memory(&self) -> usage::Memory {
        self.pid().and_then(usage::memory).unwrap_or_default()
    }

    /// Walks the disk, and so may take a while.
    pub fn disk_bytes(&self) -> u64 {
        usage::disk_bytes(&self.disk.path, self.pid())
    }

    fn pid(&self) -> Option<u32> {
        self.with_life(|life| life.process.pid()).flatten()
    }

    fn with_life<T>(&self, action: impl FnOnce(&mut Life) -> T) -> Option<T> {
        self.state.lock().life.as_mut().map(action)
    }
}
