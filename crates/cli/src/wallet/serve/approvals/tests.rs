use rusqlite::Connection;

use super::{
    store::{MAX_PENDING_COUNT, WINDOW_MS, judge_spending},
    *,
};
use crate::wallet::serve::{database::create_test_connection, tokens};

const LIMIT: Amount = Amount(100);

struct Fixture {
    connection: Connection,
    now_ms: i64,
}

fn build_caller(token_id: i64) -> Caller {
    Caller {
        token_id,
        name: format!("token-{token_id}"),
        scopes: [Scope::Spend, Scope::Approve].into(),
    }
}

fn build_spending(id: &str, payees: &[(&str, u64)]) -> Spending {
    let build_payee = |&(to, amount): &(&str, u64)| SpendingPayee {
        to: to.into(),
        amount: Amount(amount),
        memo: String::new(),
    };
    Spending {
        id: id.parse().unwrap(),
        due_amount: Amount(payees.iter().map(|payee| payee.1).sum()),
        fees: Amount(1),
        is_whole_balance: false,
        payees: payees.iter().map(build_payee).collect(),
    }
}

impl Fixture {
    /// The tokens have the ids 1 and 2. The first makes all requests.
    fn new() -> Self {
        let connection = create_test_connection();
        for caller in [1, 2].map(build_caller) {
            tokens::create_token(&connection, &caller.name, &caller.scopes, 0).unwrap();
        }
        Self {
            connection,
            now_ms: 0,
        }
    }

    fn judge(&self, spending: Spending) -> Result<Verdict, HttpError> {
        judge_spending(
            &self.connection,
            spending,
            "/v1/payments",
            &build_caller(1),
            LIMIT,
            self.now_ms,
        )
    }

    fn is_allowed(&self, id: &str, payees: &[(&str, u64)]) -> bool {
        self.judge(build_spending(id, payees)).unwrap() == Verdict::Allowed
    }

    fn open_approval(&self, spending: Spending) -> String {
        match self.judge(spending).unwrap() {
            Verdict::Pending(id) => id,
            verdict => panic!("{verdict:?}"),
        }
    }

    fn decide(
        &self,
        id: &str,
        status: ApprovalStatus,
        token_id: i64,
    ) -> Result<Approval, HttpError> {
        decide_approval(
            &self.connection,
            id,
            status,
            &build_caller(token_id),
            self.now_ms,
        )
    }
}

#[test]
fn limit_covers_the_sum_of_any_24_hours() {
    let mut fixture = Fixture::new();
    for (now_ms, id, amount, is_allowed) in [
        (0, "a", 60, true),
        (0, "a", 60, true),
        (0, "b", 41, false),
        (1, "c", 40, true),
        (WINDOW_MS - 1, "d", 1, false),
        (WINDOW_MS, "e", 61, false),
        // The repetition may be the attempt that pays, so its charge lasts another 24 hours.
        (WINDOW_MS, "c", 40, true),
        (2 * WINDOW_MS - 1, "f", 61, false),
        (2 * WINDOW_MS - 1, "g", 60, true),
        // An expired charge covers nothing.
        (2 * WINDOW_MS - 1, "a", 60, false),
    ] {
        fixture.now_ms = now_ms;
        assert_eq!(
            fixture.is_allowed(id, &[("x", amount)]),
            is_allowed,
            "{id} at {now_ms}"
        );
    }
}

#[test]
fn fees_count_and_the_whole_balance_needs_an_approval() {
    let fixture = Fixture::new();
    fixture.open_approval(Spending {
        is_whole_balance: true,
        ..build_spending("all", &[("x", 1)])
    });
    assert!((0..LIMIT.0).all(|index| fixture.is_allowed(&format!("cancel-{index}"), &[])));
    assert!(!fixture.is_allowed("cancel", &[]));
    let paid_spending = Spending {
        due_amount: Amount(0),
        fees: Amount(0),
        ..build_spending("paid", &[("x", 500)])
    };
    assert_eq!(fixture.judge(paid_spending).unwrap(), Verdict::Allowed);
}

#[test]
fn approval_covers_only_its_terms() {
    let mut fixture = Fixture::new();
    let payees = [("x", 100), ("y", 200)];
    let id = fixture.open_approval(Spending {
        due_amount: Amount(200),
        ..build_spending("a", &payees)
    });
    fixture.decide(&id, ApprovalStatus::Approved, 2).unwrap();
    let id = fixture.open_approval(build_spending("a", &payees));
    assert_eq!(fixture.open_approval(build_spending("a", &payees)), id);
    assert!(fixture.decide(&id, ApprovalStatus::Approved, 1).is_err());
    assert!(!fixture.is_allowed("a", &payees));

    fixture.decide(&id, ApprovalStatus::Approved, 2).unwrap();
    assert!(fixture.is_allowed("a", &[("y", 200), ("x", 100)]));
    assert!(!fixture.is_allowed("b", &payees));
    assert!(!fixture.is_allowed("a", &[("x", 100), ("z", 200)]));
    assert!(!fixture.is_allowed("a", &[("x", 200), ("y", 100)]));
    assert!(fixture.is_allowed("within-limit", &[("x", LIMIT.0)]));
    fixture.now_ms = WINDOW_MS;
    assert!(!fixture.is_allowed("a", &payees));
}

#[test]
fn rejection_withdraws_an_approval_and_is_final() {
    let fixture = Fixture::new();
    let id = fixture.open_approval(build_spending("a", &[("x", 200)]));
    fixture.decide(&id, ApprovalStatus::Approved, 2).unwrap();
    fixture.decide(&id, ApprovalStatus::Rejected, 2).unwrap();
    assert!(fixture.decide(&id, ApprovalStatus::Approved, 2).is_err());
    assert_eq!(
        fixture.judge(build_spending("a", &[("x", 200)])).unwrap(),
        Verdict::Rejected(id)
    );
}

#[test]
fn revoking_either_token_ends_an_approval() {
    for name in ["token-1", "token-2"] {
        let fixture = Fixture::new();
        let id = fixture.open_approval(build_spending("a", &[("x", 200)]));
        fixture.decide(&id, ApprovalStatus::Approved, 2).unwrap();
        tokens::revoke_token(&fixture.connection, name, 0).unwrap();
        assert_ne!(
            fixture.open_approval(build_spending("a", &[("x", 200)])),
            id
        );
    }
}

#[test]
fn pending_approvals_are_bounded() {
    let mut fixture = Fixture::new();
    for index in 0..MAX_PENDING_COUNT {
        fixture.open_approval(build_spending(&format!("a-{index}"), &[("x", 200)]));
    }
    assert!(fixture.judge(build_spending("b", &[("x", 200)])).is_err());
    fixture.now_ms = WINDOW_MS;
    fixture.open_approval(build_spending("b", &[("x", 200)]));
}
