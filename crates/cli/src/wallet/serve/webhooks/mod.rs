//! Signed webhooks, by the Standard Webhooks specification.
//!
//! 1. Each webhook has a cursor of the history feed. One commit stores the messages of a page and
//!    advances the cursor, so a kill loses no event.
//! 2. A message is deleted only after its receiver has answered with 2xx.
//! 3. Each webhook has its own task and connections, so a slow receiver delays no other.

mod client;
mod events;
mod store;
mod worker;

pub(super) use self::{
    events::{EventType, announce_approval},
    store::{
        CreatedWebhook, NewWebhook, WebhookEntry, WebhookList, create_webhook, delete_webhook,
        list_webhooks, retry_webhook,
    },
    worker::deliver_webhooks,
};
