//! Starts and ends each kind of fault, and confirms that it has taken effect.

use std::fs;

use anyhow::{Result, ensure};
use rand::{Rng, seq::IndexedRandom};
use shardnote_devnet::{Devnet, Process, Signal};
use shardnote_node::{NodeConfig, list_log_paths};
use shardnote_protocol::signature::PublicKey;

use super::{
    disk::{copy_directory, corrupt_file, flip_bits, overwrite_sector},
    proxy::{LinkEffect, LinkFault, Proxy},
    schedule::{Fault, FaultKind},
    shim::{Field, Shim},
};

/// The subdirectories of a data directory that `flip_bits` damages, with the number of offsets.
const FLIP_COUNTS: [(&str, usize); 2] = [("history", 8), ("store", 1)];
const SYNC_COUNTDOWNS: [Field; 3] = [
    Field::LogSyncCountdown,
    Field::StoreSyncCountdown,
    Field::OtherSyncCountdown,
];
/// Values of [`SYNC_COUNTDOWNS`], of which `fail_sync` draws one for all its targets.
const SYNC_FAILURES: [(&str, [i64; 3]); 3] = [
    ("the next sync of each kind of file fails", [1, 1, 1]),
    ("all syncs but those of the log fail", [0, -1, -1]),
    ("all syncs fail", [-1, -1, -1]),
];

/// A network with the means to inject faults into it.
pub(crate) struct Testbed {
    pub devnet: Devnet,
    pub proxy: Option<Proxy>,
    pub shim: Option<Shim>,
}

/// A fault between its start and its end.
pub(crate) struct ActiveFault<'a> {
    testbed: &'a Testbed,
    fault: &'a Fault,
    targets: &'a [&'a Process],
    link_fault: Option<LinkFault>,
    /// For each target, the shim's count of affected calls before the start.
    initial_counts: Vec<i64>,
    /// The targets and entries of [`FLIP_COUNTS`] that have had no data to damage yet.
    pending_flips: Vec<(&'a Process, (&'static str, usize))>,
    /// What was drawn at random.
    details: Vec<String>,
}

impl Testbed {
    pub fn epoch_ms(&self) -> u64 {
        self.devnet.network().genesis.timing.epoch_ms
    }

    pub fn convert_to_ms(&self, epoch_count: f64) -> i64 {
        (epoch_count * self.epoch_ms() as f64) as i64
    }

    fn shim(&self) -> &Shim {
        (self.shim.as_ref()).expect("a schedule that needs the shim has one")
    }

    /// Runs `action` while `process` cannot change its files.
    fn run_while_paused<T>(
        &self,
        process: &Process,
        action: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        self.devnet.signal_process(process, Signal::SIGSTOP)?;
        // Threads finish their system calls before they stop.
        std::thread::sleep(self.devnet.epoch() / 10);
        let result = action();
        self.devnet.signal_process(process, Signal::SIGCONT)?;
        result
    }
}

fn contains_key(processes: &[&Process], key: PublicKey) -> bool {
    (processes.iter()).any(|process| {
        process
            .member
            .is_some_and(|member| member.public_key == key)
    })
}

impl<'a> ActiveFault<'a> {
    /// Starts `fault`, which must be neither `kill_wallet` nor `wipe_in_turn`.
    pub fn start(
        testbed: &'a Testbed,
        fault: &'a Fault,
        (targets, peers): (&'a [&'a Process], &[&Process]),
        rng: &mut impl Rng,
    ) -> Result<Self> {
        let mut active = Self {
            testbed,
            fault,
            targets,
            link_fault: None,
            initial_counts: Vec::new(),
            pending_flips: Vec::new(),
            details: Vec::new(),
        };
        active.initial_counts = active.read_shim_counts()?;
        if fault.kind.kills_at_start() {
            let killed_count = testbed.devnet.kill_processes(targets.iter().copied())?;
            ensure!(killed_count > 0, "no target was running");
        }
        let (description, countdowns) = *SYNC_FAILURES.choose(rng).expect("there are failures");
        (active.details).extend((fault.kind == FaultKind::FailSync).then(|| description.into()));
        for target in targets {
            active.start_on_target(target, countdowns, rng)?;
        }
        active.link_fault = active.add_link_fault(peers);
        Ok(active)
    }

    /// Tells whether the fault has affected a call or a file of every target, or any connection.
    /// Signals and the other changes of files fail at the start if they have no effect.
    pub fn poll_injection(&mut self, is_overdue: bool, rng: &mut impl Rng) -> Result<bool> {
        let counts = self.read_shim_counts()?.into_iter();
        let hits: Vec<_> = (counts.zip(&self.initial_counts))
            .map(|(count, initial)| count > *initial)
            .collect();
        if is_overdue && self.fault.kind == FaultKind::FailSync {
            // The remaining targets sync only once their chain has a quorum again.
            for (target, _) in self
                .targets
                .iter()
                .zip(&hits)
                .filter(|(_, is_hit)| **is_hit)
            {
                self.end_on_target(target, rng)?;
            }
        }
        Ok(match (self.fault.kind, &self.link_fault) {
            (FaultKind::SilenceDns, _) => {
                let is_injected = hits.contains(&true);
                self.link_fault.take_if(|_| is_injected);
                is_injected
            }
            (FaultKind::FlipBits, _) => self.flip_pending_bits(rng)?,
            (_, Some(link_fault)) => link_fault.hit_count() > 0,
            (_, None) => !hits.contains(&false),
        })
    }

    /// Ends the fault, and returns descriptions of what was drawn at random.
    pub fn end(mut self, rng: &mut impl Rng) -> Result<Vec<String>> {
        let (devnet, kind) = (&self.testbed.devnet, self.fault.kind);
        let kills_at_end = matches!(kind, FaultKind::RollBackDisk | FaultKind::FlipBits);
        if kills_at_end {
            devnet.kill_processes(self.targets.iter().copied())?;
        }
        for target in self.targets {
            self.end_on_target(target, rng)?;
            if kills_at_end || kind.kills_at_start() {
                devnet.start_process(target)?;
            }
        }
        Ok(self.details)
    }

    fn start_on_target(
        &mut self,
        target: &'a Process,
        sync_countdowns: [i64; 3],
        rng: &mut impl Rng,
    ) -> Result<()> {
        let (testbed, fault) = (self.testbed, self.fault);
        let data_directory = target.get_data_directory(testbed.devnet.directory());
        let set_field = |field, value| testbed.shim().set_field(&target.name, field, value);
        let convert_to_ms = |count: Option<f64>| testbed.convert_to_ms(count.unwrap_or(0.0));
        match fault.kind {
            FaultKind::Pause => testbed.devnet.signal_process(target, Signal::SIGSTOP)?,
            // A process that was wiped just before may not have created the directory yet.
            FaultKind::WipeDisk if data_directory.exists() => fs::remove_dir_all(data_directory)?,
            FaultKind::CorruptFile => self.details.push(corrupt_file(&data_directory, rng)?),
            FaultKind::RollBackDisk => testbed.run_while_paused(target, || {
                copy_directory(
                    &data_directory,
                    &data_directory.with_added_extension("backup"),
                )
            })?,
            FaultKind::FlipBits => {
                (self.pending_flips).extend(FLIP_COUNTS.map(|area| (target, area)))
            }
            FaultKind::SkewClock => {
                set_field(Field::ClockOffsetMs, convert_to_ms(fault.skew_epoch_count))?;
            }
            FaultKind::SlowDisk => {
                set_field(Field::SyncDelayMs, convert_to_ms(fault.delay_epoch_count))?;
            }
            FaultKind::FillDisk => set_field(Field::IsDiskFull, 1)?,
            FaultKind::FailSync => (SYNC_COUNTDOWNS.into_iter().zip(sync_countdowns))
                .try_for_each(|(field, value)| set_field(field, value))?,
            FaultKind::SilenceDns => self.add_dns_fault_count(target, 1)?,
            _ => {}
        }
        Ok(())
    }

    fn end_on_target(&mut self, target: &Process, rng: &mut impl Rng) -> Result<()> {
        let (testbed, devnet) = (self.testbed, &self.testbed.devnet);
        let clear_field = |field| testbed.shim().set_field(&target.name, field, 0);
        match self.fault.kind {
            FaultKind::Pause => devnet.signal_process(target, Signal::SIGCONT)?,
            FaultKind::RollBackDisk => {
                let data_directory = target.get_data_directory(devnet.directory());
                fs::remove_dir_all(&data_directory)?;
                fs::rename(
                    data_directory.with_added_extension("backup"),
                    data_directory,
                )?;
            }
            FaultKind::FlipBits => {
                let config = NodeConfig::load(&target.get_config_path(devnet.directory()))?;
                for path in list_log_paths(&config.key_file) {
                    let description = overwrite_sector(&path, rng)?;
                    (self.details)
                        .extend(description.map(|text| format!("{}: {text}", target.name)));
                }
            }
            FaultKind::SkewClock => clear_field(Field::ClockOffsetMs)?,
            FaultKind::SlowDisk => clear_field(Field::SyncDelayMs)?,
            FaultKind::FillDisk => clear_field(Field::IsDiskFull)?,
            FaultKind::FailSync => SYNC_COUNTDOWNS.into_iter().try_for_each(clear_field)?,
            FaultKind::SilenceDns => self.add_dns_fault_count(target, -1)?,
            _ => {}
        }
        Ok(())
    }

    fn add_link_fault(&self, peers: &[&Process]) -> Option<LinkFault> {
        let (fault, epoch) = (self.fault, self.testbed.devnet.epoch());
        let (effect, targets) = match fault.kind {
            FaultKind::DelayLinks => {
                let round_trip = epoch.mul_f64(fault.delay_epoch_count?);
                (LinkEffect::Delay(round_trip / 2), self.targets)
            }
            FaultKind::CapLinks => {
                let bytes_per_second = fault.bytes_per_epoch?.get() as f64 / epoch.as_secs_f64();
                (LinkEffect::Cap { bytes_per_second }, self.targets)
            }
            // Only a dial needs a lookup.
            FaultKind::SilenceDns => (LinkEffect::Reset, &self.targets[..1]),
            kind if kind.is_partition() => (LinkEffect::Block, self.targets),
            _ => return None,
        };
        let is_between = |target, peer| contains_key(targets, target) && contains_key(peers, peer);
        let proxy = (self.testbed.proxy.as_ref()).expect("a schedule that needs the proxy has one");
        Some(proxy.add_fault(effect, |sender, receiver| {
            fault.kind != FaultKind::PartitionInbound && is_between(sender, receiver)
                || fault.kind != FaultKind::PartitionOutbound && is_between(receiver, sender)
        }))
    }

    /// Returns whether no flip is pending.
    fn flip_pending_bits(&mut self, rng: &mut impl Rng) -> Result<bool> {
        for (target, area @ (name, flip_count)) in std::mem::take(&mut self.pending_flips) {
            let data_directory = target.get_data_directory(self.testbed.devnet.directory());
            match flip_bits(&data_directory.join(name), flip_count, rng)? {
                Some(text) => self.details.push(format!("{}: {text}", target.name)),
                None => self.pending_flips.push((target, area)),
            }
        }
        Ok(self.pending_flips.is_empty())
    }

    /// Several `silence_dns` faults may overlap on one target.
    fn add_dns_fault_count(&self, target: &Process, increment: i64) -> Result<()> {
        let (shim, name) = (self.testbed.shim(), &target.name);
        let fault_count = shim.read_field(name, Field::IsDnsSilent)?;
        shim.set_field(name, Field::IsDnsSilent, fault_count + increment)
    }

    fn read_shim_counts(&self) -> Result<Vec<i64>> {
        let Some(field) = self.fault.kind.shim_counter() else {
            return Ok(Vec::new());
        };
        let read_count = |target: &&Process| self.testbed.shim().read_field(&target.name, field);
        self.targets.iter().map(read_count).collect()
    }
}
