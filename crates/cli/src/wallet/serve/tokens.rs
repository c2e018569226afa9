//! Bearer tokens and their scopes. The database holds only a token's digest.

use std::{collections::BTreeSet, fmt, sync::Mutex};

use axum::http::{HeaderMap, header};
use clap::ValueEnum;
use rusqlite::{Connection, OptionalExtension, Row, params};
use serde::{Deserialize, Serialize};
use serde_json::json;
use shardnote_protocol::digest::Digest;
use utoipa::ToSchema;

use super::{
    approvals,
    database::{Database, check_name, read_json},
    error::HttpError,
};

/// The name of the wallet's own token, and of its file.
pub(super) const WALLET_TOKEN_NAME: &str = "api-token";
/// No row of `tokens` has this id.
const WALLET_TOKEN_ID: i64 = 0;
/// It lets secret scanners recognize a token.
const TOKEN_PREFIX: &str = "shardnote_";

/// What a token may do.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema, ValueEnum,
)]
#[serde(rename_all = "lowercase")]
pub enum Scope {
    /// Issue invoices, and look one up by its id
    Invoice,
    /// Read the balance, the history and all invoices
    Read,
    /// Pay, and look the status of a payment up by its id
    Spend,
    /// Approve or reject what another token wants to spend
    Approve,
    /// Manage webhooks and tokens
    Admin,
}

/// The token of a request.
#[derive(Clone)]
pub(super) struct Caller {
    pub token_id: i64,
    pub name: String,
    pub scopes: BTreeSet<Scope>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = Token)]
pub(super) struct TokenEntry {
    pub name: String,
    pub scopes: BTreeSet<Scope>,
    pub created_at_ms: i64,
    pub revoked_at_ms: Option<i64>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct CreatedToken {
    /// The bearer token. It is shown only once.
    pub token: String,
    #[serde(flatten)]
    pub entry: TokenEntry,
}

#[derive(Serialize, ToSchema)]
pub(super) struct TokenList {
    pub tokens: Vec<TokenEntry>,
}

/// Identifies callers. It reads the database for each request, so a revocation applies at once.
pub(super) struct Authenticator {
    wallet_token_digest: Digest,
    reader: Mutex<Connection>,
}

impl fmt::Display for Scope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(
            self.to_possible_value()
                .expect("no scope is hidden")
                .get_name(),
        )
    }
}

pub(super) fn format_scopes<'a>(scopes: impl IntoIterator<Item = &'a Scope>) -> String {
    let names: Vec<_> = scopes.into_iter().map(Scope::to_string).collect();
    names.join(",")
}

impl Caller {
    pub fn can_read(&self) -> bool {
        self.scopes.contains(&Scope::Read)
    }

    /// Fails if the token has been revoked since its request arrived.
    pub fn check_not_revoked(&self, connection: &Connection) -> Result<(), HttpError> {
        let sql = "SELECT 1 FROM tokens WHERE id = ? AND revoked_at_ms IS NOT NULL";
        match connection.prepare_cached(sql)?.exists([self.token_id])? {
            true => Err(HttpError::unauthorized()),
            false => Ok(()),
        }
    }

    /// Fails unless the token has one of `scopes`.
    pub fn check_scopes(&self, scopes: &[Scope]) -> Result<(), HttpError> {
        if scopes.iter().any(|scope| self.scopes.contains(scope)) {
            return Ok(());
        }
        Err(HttpError::forbidden(format!(
            "the token {:?} has scopes={}, and this operation needs one of: {}",
            self.name,
            format_scopes(&self.scopes),
            format_scopes(scopes)
        )))
    }
}

impl Authenticator {
    pub fn new(database: &Database, wallet_token: &str) -> rusqlite::Result<Self> {
        Ok(Self {
            wallet_token_digest: Digest::from_file_contents(wallet_token.as_bytes()),
            reader: Mutex::new(database.open_reader()?),
        })
    }

    /// It compares digests, so its duration reveals no prefix of a token.
    pub fn find_caller(&self, headers: &HeaderMap) -> Result<Option<Caller>, HttpError> {
        let credentials = (headers.get(header::AUTHORIZATION))
            .and_then(|value| value.to_str().ok()?.split_once(' '))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Bearer"));
        let Some((_, token)) = credentials else {
            return Ok(None);
        };
        let digest = Digest::from_file_contents(token.as_bytes());
        if digest == self.wallet_token_digest {
            return Ok(Some(Caller {
                token_id: WALLET_TOKEN_ID,
                name: WALLET_TOKEN_NAME.into(),
                scopes: [Scope::Invoice, Scope::Read, Scope::Spend].into(),
            }));
        }
        let reader = self.reader.lock().expect("no holder panics");
        let mut query = reader.prepare_cached(
            "SELECT id, name, scopes FROM tokens WHERE digest = ? AND revoked_at_ms IS NULL",
        )?;
        let read_caller = |row: &Row| {
            Ok(Caller {
                token_id: row.get(0)?,
                name: row.get(1)?,
                scopes: read_json(row, "scopes")?,
            })
        };
        Ok(query.query_row([digest.0], read_caller).optional()?)
    }
}

fn read_entry(row: &Row) -> rusqlite::Result<TokenEntry> {
    Ok(TokenEntry {
        name: row.get("name")?,
        scopes: read_json(row, "scopes")?,
        created_at_ms: row.get("created_at_ms")?,
        revoked_at_ms: row.get("revoked_at_ms")?,
    })
}

pub(super) fn create_token(
    connection: &Connection,
    name: &str,
    scopes: &BTreeSet<Scope>,
    now_ms: i64,
) -> Result<CreatedToken, HttpError> {
    check_name(name)?;
    if scopes.is_empty() {
        return Err(HttpError::from_field("scopes")(
            "a token needs at least one",
        ));
    }
    if name == WALLET_TOKEN_NAME {
        return Err(HttpError::conflict(format!(
            "name={name:?} is that of the wallet's own token"
        )));
    }
    let token = format!("{TOKEN_PREFIX}{}", hex::encode(rand::random::<[u8; 32]>()));
    let digest = Digest::from_file_contents(token.as_bytes());
    let entry = connection.query_row(
        "INSERT INTO tokens (name, digest, scopes, created_at_ms) VALUES (?, ?, ?, ?)
         ON CONFLICT DO NOTHING RETURNING *",
        params![name, digest.0, json!(scopes).to_string(), now_ms],
        read_entry,
    );
    let entry = entry.optional()?.ok_or_else(|| {
        HttpError::conflict(format!(
            "a token with name={name:?} exists; revoke it, or choose another name"
        ))
    })?;
    Ok(CreatedToken { token, entry })
}

/// Returns all tokens but the wallet's own, oldest first.
pub(super) fn list_tokens(connection: &Connection) -> Result<TokenList, HttpError> {
    let mut query = connection.prepare("SELECT * FROM tokens ORDER BY id")?;
    let tokens = query.query_map([], read_entry)?.collect::<Result<_, _>>()?;
    Ok(TokenList { tokens })
}

/// Revokes the newest token with `name`, unless it is revoked, and ends its approvals.
pub(super) fn revoke_token(
    connection: &Connection,
    name: &str,
    now_ms: i64,
) -> Result<TokenEntry, HttpError> {
    if name == WALLET_TOKEN_NAME {
        return Err(HttpError::conflict(format!(
            "to replace the wallet's own token, delete the file {WALLET_TOKEN_NAME} and restart `serve`"
        )));
    }
    let revoked_token = connection.query_row(
        "UPDATE tokens SET revoked_at_ms = coalesce(revoked_at_ms, ?)
         WHERE id = (SELECT max(id) FROM tokens WHERE name = ?) RETURNING *",
        params![now_ms, name],
        |row| Ok((row.get("id")?, read_entry(row)?)),
    );
    let (token_id, entry) = (revoked_token.optional()?)
        .ok_or_else(|| HttpError::not_found(format!("no token has name={name:?}")))?;
    approvals::expire_approvals(connection, token_id, now_ms)?;
    Ok(entry)
}
