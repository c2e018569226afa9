//! Builds transactions from notes and payments.

use rand::{CryptoRng, RngExt, seq::SliceRandom};

use crate::{
    address::Address,
    chain::ShardId,
    encryption::{NoteSeed, Output, OutputRole, PayerRecord, SentNote, Tag},
    field::FieldElement,
    genesis::Genesis,
    keys::{Diversifier, SpendingKey, ViewingKey},
    note::{Note, derive_rho},
    request::TagKey,
    settlement::AnchorOpening,
    signature::{PublicKey, Signature, SigningKey},
    text::{Memo, PaymentId},
    transaction::{
        Authorization, ClearCredit, ClearDebit, Effects, ProofBytes, Shape, Transaction,
    },
    witness::{InputWitness, Witness},
};

/// One output of a plan.
#[derive(Clone)]
pub struct PlannedOutput {
    pub address: Address,
    pub value: u64,
    pub role: OutputRole,
    pub memo: Memo,
    /// `None` draws a random tag.
    pub tag: Option<Tag>,
    /// That of the payee's request. The wallet derives `tag` from it (rule TAG-2).
    pub tag_key: Option<TagKey>,
    /// That of the payee's request. The wallet refuses a later anchor (rule TAG-3).
    pub expires_at_ms: Option<u64>,
    /// Whether the payee's request is an invoice, which the wallet pays once.
    pub is_invoice: bool,
    /// See [`PayerRecord::part_index`].
    pub part_index: u32,
}

/// The movement between the two balances of an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClearLeg {
    /// Debits the spending key's clear account by `debit_amount`, which includes the fee.
    Shield {
        nonce: u64,
        debit_amount: u64,
    },
    Unshield(ClearCredit),
}

/// What a private transaction shall do.
#[derive(Clone)]
pub struct TransactionPlan {
    pub anchor_opening: AnchorOpening,
    pub payment_id: PaymentId,
    pub inputs: Vec<InputWitness>,
    pub outputs: Vec<PlannedOutput>,
    /// Receives whatever the outputs, the clear leg and the fee leave.
    pub change_address: Address,
    /// The tag of the change output; `None` draws a random one.
    pub change_tag: Option<Tag>,
    pub clear_leg: Option<ClearLeg>,
}

/// A transaction that lacks only its proof. Its id is already final.
pub struct UnprovenTransaction {
    pub effects: Effects,
    pub witness: Witness,
    /// The openings of `effects.outputs`, in the same order.
    pub sent_notes: Vec<SentNote>,
    signature: Option<Signature>,
}

crate::impl_redacted_debug!(PlannedOutput, TransactionPlan, UnprovenTransaction);

/// Why a plan cannot become a transaction. No variant holds a private amount.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BuildError {
    #[error("the inputs do not cover the outputs and the fee")]
    InsufficientInputs,
    #[error("the change or the debit exceeds the maximum amount")]
    AmountOverflow,
    #[error(
        "input_count={input_count} and output_count={output_count}, change included, fit no circuit shape"
    )]
    NoShape {
        input_count: usize,
        output_count: usize,
    },
    #[error("the address is on shard={shard}, which this network does not have")]
    UnknownShard { shard: ShardId },
}

impl PlannedOutput {
    /// Plans an output with no memo and a random tag.
    pub fn new(address: Address, value: u64, role: OutputRole) -> Self {
        Self {
            address,
            value,
            role,
            memo: Memo::default(),
            tag: None,
            tag_key: None,
            expires_at_ms: None,
            is_invoice: false,
            part_index: 0,
        }
    }
}

impl TransactionPlan {
    /// Adds change, pads to the smallest shape that fits, shuffles and encrypts (rule PRIV-2).
    pub fn build(
        mut self,
        genesis: &Genesis,
        key: &SpendingKey,
        rng: &mut impl CryptoRng,
    ) -> Result<UnprovenTransaction, BuildError> {
        let viewing_key = key.viewing_key();
        let shard = self.anchor_opening.shard;
        let clear_key = || key.derive_clear_key();
        let (debit, credit) = match self.clear_leg {
            None => (None, None),
            Some(ClearLeg::Shield {
                nonce,
                debit_amount: amount,
            }) => (
                Some(ClearDebit {
                    account: clear_key().public_key(),
                    nonce,
                    amount,
                }),
                None,
            ),
            Some(ClearLeg::Unshield(credit)) => (None, Some(credit)),
        };
        let mut effects = Effects {
            shard,
            anchor_height: self.anchor_opening.height,
            anchor: self.anchor_opening.compute_anchor(),
            nullifiers: Vec::new(),
            outputs: Vec::new(),
            debit,
            credit,
        };
        self.add_change(&effects, genesis)?;
        let shape = self.pad_to_shape(viewing_key, rng)?;
        self.inputs.shuffle(rng);
        self.outputs.shuffle(rng);

        effects.nullifiers = self
            .inputs
            .iter()
            .map(|input| input.note.derive_nullifier(viewing_key.nullifier_key))
            .collect();
        let mut sent_notes = Vec::with_capacity(self.outputs.len());
        for (output_index, planned) in self.outputs.into_iter().enumerate() {
            if genesis.get_shard(planned.address.shard).is_none() {
                return Err(BuildError::UnknownShard {
                    shard: planned.address.shard,
                });
            }
            let record = PayerRecord {
                seed: NoteSeed(rng.random()),
                address: planned.address,
                role: planned.role,
                payment_id: self.payment_id.clone(),
                part_index: planned.part_index,
            };
            let rho = derive_rho(shard, effects.nullifiers[0], output_index);
            let tag = planned.tag.unwrap_or_else(|| rng.random());
            let (output, sent_note) =
                Output::create(viewing_key, record, planned.value, rho, planned.memo, tag);
            effects.outputs.push(output);
            sent_notes.push(sent_note);
        }
        let witness = Witness {
            shape,
            public_inputs: effects.compute_public_inputs(genesis),
            anchor_opening: self.anchor_opening,
            spend_authority_secret: key.spend_authority_secret(),
            nullifier_key: viewing_key.nullifier_key,
            inputs: self.inputs,
            outputs: sent_notes
                .iter()
                .map(|sent| sent.opened.note.clone())
                .collect(),
        };
        let signature = debit.map(|_| effects.sign(genesis.id(), &clear_key()));
        Ok(UnprovenTransaction {
            effects,
            witness,
            sent_notes,
            signature,
        })
    }

    fn add_change(&mut self, effects: &Effects, genesis: &Genesis) -> Result<(), BuildError> {
        let input_values = self.inputs.iter().map(|input| input.note.value);
        let output_values = self.outputs.iter().map(|output| output.value);
        let available: u128 = input_values
            .chain([effects.debit_amount()])
            .map(u128::from)
            .sum();
        let required: u128 = output_values
            .chain([effects.credit_amount(), genesis.fee.0])
            .map(u128::from)
            .sum();
        let change = available
            .checked_sub(required)
            .ok_or(BuildError::InsufficientInputs)?;
        if change > 0 {
            let value = change.try_into().map_err(|_| BuildError::AmountOverflow)?;
            let output = PlannedOutput::new(self.change_address.clone(), value, OutputRole::Change);
            self.outputs.push(PlannedOutput {
                tag: self.change_tag,
                ..output
            });
        }
        Ok(())
    }

    fn pad_to_shape(
        &mut self,
        viewing_key: &ViewingKey,
        rng: &mut impl CryptoRng,
    ) -> Result<Shape, BuildError> {
        let (input_count, output_count) = (self.inputs.len(), self.outputs.len());
        let shape = Shape::ALL
            .into_iter()
            .find(|shape| {
                input_count <= shape.input_count() && output_count <= shape.output_count()
            })
            .ok_or(BuildError::NoShape {
                input_count,
                output_count,
            })?;
        let shard = self.anchor_opening.shard;
        self.inputs.resize_with(shape.input_count(), || {
            generate_dummy_input(viewing_key, shard, rng)
        });
        let padding = PlannedOutput::new(self.change_address.clone(), 0, OutputRole::Padding);
        self.outputs.resize(shape.output_count(), padding);
        Ok(shape)
    }
}

fn generate_dummy_input(
    viewing_key: &ViewingKey,
    shard: ShardId,
    rng: &mut impl CryptoRng,
) -> InputWitness {
    let diversifier = Diversifier(rng.random());
    let owner = viewing_key.derive_owner(diversifier);
    let (rho, blinding) = (FieldElement::generate(rng), FieldElement::generate(rng));
    InputWitness {
        note: Note {
            value: 0,
            shard,
            owner,
            refund_owner: owner,
            rho,
            blinding,
        },
        diversifier,
        membership: None,
    }
}

impl UnprovenTransaction {
    /// Attaches the proof of `self.witness`.
    pub fn finish(self, proof: ProofBytes) -> Transaction {
        Transaction {
            effects: self.effects,
            authorization: Authorization {
                proof: Some(proof),
                signature: self.signature,
            },
        }
    }
}

/// Builds a transfer of `amount` between two clear accounts of the anchor's shard.
pub fn build_clear_transfer(
    genesis: &Genesis,
    anchor_opening: &AnchorOpening,
    clear_key: &SigningKey,
    nonce: u64,
    payee: PublicKey,
    amount: u64,
) -> Result<Transaction, BuildError> {
    let debit_amount = amount
        .checked_add(genesis.fee.0)
        .ok_or(BuildError::AmountOverflow)?;
    let effects = Effects {
        shard: anchor_opening.shard,
        anchor_height: anchor_opening.height,
        anchor: anchor_opening.compute_anchor(),
        nullifiers: Vec::new(),
        outputs: Vec::new(),
        debit: Some(ClearDebit {
            account: clear_key.public_key(),
            nonce,
            amount: debit_amount,
        }),
        credit: Some(ClearCredit {
            account: payee,
            amount,
        }),
    };
    let signature = Some(effects.sign(genesis.id(), clear_key));
    Ok(Transaction {
        effects,
        authorization: Authorization {
            proof: None,
            signature,
        },
    })
}
