//! The problems of a serving or sync process that only the processes behind it can observe.

use shardnote_protocol::chain::ChainId;

use crate::Health;
use crate::Severity::Warning;

/// Problems of an archive and of its sources, each of which lists chains.
const INGEST_CODES: [&str; 6] = [
    "archive_conflict",
    "behind",
    "no_block_stream",
    "nodes_lost",
    "history_incomplete",
    "history_damaged",
];
const SYNC_CODES: [&str; 4] = [
    "tables_behind",
    "tables_damaged",
    "too_few_peers",
    "no_tables",
];

/// What a process knows of one entry of its `ingest_urls` or `sync_urls`.
#[derive(Clone, Debug, Default)]
pub struct UpstreamObservation {
    /// `None` if it does not answer.
    pub health: Option<Health>,
    /// The chains that an ingest process has sent.
    pub chains: Vec<ChainId>,
}

/// Adds each problem that all answering copies have, because one intact copy is enough.
pub fn add_upstream_problems(
    health: &mut Health,
    chains: &[ChainId],
    ingests: &[UpstreamObservation],
    syncs: &[UpstreamObservation],
) {
    for code in INGEST_CODES {
        let list_copies = |chain| {
            let copies = ingests
                .iter()
                .filter(move |ingest| ingest.chains.contains(&chain));
            copies.filter_map(|ingest| ingest.health.as_ref())
        };
        let is_affected = |&chain: &ChainId| {
            list_copies(chain).next().is_some()
                && list_copies(chain).all(|copy| copy.lists_subject(code, chain))
        };
        let affected = Vec::from_iter(chains.iter().copied().filter(is_affected));
        let problems =
            (affected.iter().flat_map(|&chain| list_copies(chain))).flat_map(|copy| &copy.problems);
        let severity = (problems.filter(|problem| problem.code == code))
            .map(|problem| problem.severity)
            .min();
        if let Some(severity) = severity.filter(|_| !health.has_problem(code)) {
            let description = "each ingest process has this problem with";
            health.add_listed_problem(severity, code, description, affected.iter());
        }
    }
    let sync_answers = Vec::from_iter(syncs.iter().filter_map(|sync| sync.health.as_ref()));
    match sync_answers.first() {
        None if syncs.is_empty() => {}
        None => {
            let detail =
                "no entry of sync_urls answers, so light wallets cannot sync through this gateway";
            health.add_problem(Warning, "no_tables", detail);
        }
        Some(first) => {
            for problem in &first.problems {
                if SYNC_CODES.contains(&&*problem.code)
                    && !health.has_problem(&problem.code)
                    && sync_answers
                        .iter()
                        .all(|sync| sync.has_problem(&problem.code))
                {
                    health.add_problem(problem.severity, &problem.code, &problem.detail);
                }
            }
        }
    }
    // The URLs are internal, and the problems are public.
    let list_silent = |key: &str, upstreams: &[UpstreamObservation]| {
        let indexes = (0..upstreams.len()).filter(|&index| upstreams[index].health.is_none());
        Vec::from_iter(indexes.map(|index| format!("{key}[{index}]")))
    };
    let silent = [
        list_silent("ingest_urls", ingests),
        list_silent("sync_urls", syncs),
    ]
    .concat();
    health.add_listed_problem(
        Warning,
        "upstream_unreachable",
        "no answer comes from",
        silent.iter(),
    );
}

#[cfg(test)]
mod tests {
    use shardnote_protocol::chain::ShardId;

    use super::*;
    use crate::Severity::{Critical, Incomplete};

    #[test]
    fn inherits_only_the_problems_of_all_answering_copies() {
        let chains = [0, 1].map(|index| ChainId::Shard(ShardId(index)));
        let observe = |chain: ChainId, kind| {
            let mut health = Health::default();
            if kind == '!' {
                health.add_listed_problem(Critical, "archive_conflict", "of", [chain].iter());
                health.add_problem(Incomplete, "tables_behind", "");
            }
            UpstreamObservation {
                health: (kind != 'x').then_some(health),
                chains: vec![chain],
            }
        };
        // `.` is healthy, `!` has problems and `x` does not answer. Two ingest copies follow each chain.
        for (ingests, syncs, expected) in [
            ("....", "..", ""),
            ("!..!", "!.", ""),
            ("!!..", "", "archive_conflict"),
            ("!x..", "..", "archive_conflict upstream_unreachable"),
            ("xx..", "..", "upstream_unreachable"),
            ("....", "!x", "tables_behind upstream_unreachable"),
            ("....", "xx", "no_tables upstream_unreachable"),
        ] {
            let [ingests, syncs] = [ingests, syncs].map(|kinds| {
                let kinds = kinds.chars().enumerate();
                Vec::from_iter(kinds.map(|(index, kind)| observe(chains[index / 2], kind)))
            });
            let mut health = Health::default();
            add_upstream_problems(&mut health, &chains, &ingests, &syncs);
            let codes = Vec::from_iter(health.problems.iter().map(|problem| &*problem.code));
            assert_eq!(codes.join(" "), expected);
            assert!(!health.lists_subject("archive_conflict", chains[1]));
        }
    }
}
