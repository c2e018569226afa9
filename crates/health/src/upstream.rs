//! The problems of a serving or sync process that only the processes behind it can observe.

use shardnote_protocol::chain::ChainId;

use crate::Health;
use crate::Severity::{Critical, Warning};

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

/// A critical problem that the serving process shares, as in an outage of the ledger, is reported as its own.
fn has_current_tables(sync: &Health, serving: &Health) -> bool {
    let is_shared = |code: &str| {
        (serving.problems.iter()).any(|own| own.code == code && own.severity == Critical)
    };
    sync.problems.iter().all(|problem| {
        !["no_tables", "tables_behind"].contains(&&*problem.code)
            && (problem.severity != Critical || is_shared(&problem.code))
    })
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
    let is_reported = ["no_tables", "tables_behind"]
        .iter()
        .any(|code| health.has_problem(code));
    if !is_reported
        && !sync_answers.is_empty()
        && !sync_answers
            .iter()
            .any(|sync| has_current_tables(sync, health))
    {
        let detail = "no entry of sync_urls has current tables, so light wallets cannot sync through this gateway";
        health.add_problem(Warning, "no_tables", detail);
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
    use crate::Severity::Incomplete;

    #[test]
    fn inherits_only_the_problems_of_all_answering_copies() {
        let chains = [0, 1].map(|index| ChainId::Shard(ShardId(index)));
        let observe = |chain: ChainId, kind| {
            let mut health = Health::default();
            if kind == '!' {
                health.add_listed_problem(Critical, "archive_conflict", "of", [chain].iter());
                health.add_problem(Incomplete, "tables_behind", "");
            }
            if kind == 's' {
                health.add_problem(Critical, "stalled", "");
            }
            UpstreamObservation {
                health: (kind != 'x').then_some(health),
                chains: vec![chain],
            }
        };
        // `.` is healthy, `!` has problems, `s` gets no blocks and `x` does not answer. Two ingest copies follow each chain.
        for (ingests, syncs, expected) in [
            ("....", "..", ""),
            ("!..!", "!.", ""),
            ("!!..", "", "archive_conflict"),
            ("!x..", "..", "archive_conflict upstream_unreachable"),
            ("xx..", "..", "upstream_unreachable"),
            ("....", "!x", "tables_behind upstream_unreachable"),
            ("....", "s.", ""),
            ("....", "ss", "no_tables"),
            ("....", "s!", "no_tables"),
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
        let stalled = observe(chains[0], 's');
        let mut health = stalled.health.clone().unwrap();
        add_upstream_problems(&mut health, &chains, &[], &[stalled]);
        assert!(!health.has_problem("no_tables"));
    }
}
