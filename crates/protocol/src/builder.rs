//! Builds transactions from notes and payments.

use rand::{CryptoRng, RngExt, seq::SliceRandom};
use zeroize::Zeroizing;

use crate::{
    address::Address,
    chain::{NetworkId, ShardId},
    digest::derive_secret,
    encoding::encode,
    encryption::{NoteSeed, Output, OutputRole, PayerRecord, SentNote, SmallOrderKey},
    field::FieldElement,
    genesis::Genesis,
    keys::{Diversifier, SpendingKey, ViewingKey},
    note::{Note, Nullifier, derive_rho},
    order_reference::OrderReference,
    request::TagKey,
    settlement::AnchorOpening,
    signature::{PublicKey, Signature, SigningKey},
    tag::TagSigningKey,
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
    /// Signs the tag. `None` selects a fresh random key.
    pub tag: Option<TagSigningKey>,
    /// That of the payee's request. The wallet derives `tag` from it (rule TAG-2).
    pub tag_key: Option<TagKey>,
    /// That of the payee's request. The wallet refuses a later anchor (rule TAG-3).
    pub expires_at_ms: Option<u64>,
    /// The same in ledger time.
    pub ledger_expiry_ms: Option<u64>,
    /// Whether the payee's request is an invoice, which the wallet pays once.
    pub is_invoice: bool,
    /// Whether the payee gets a one-time address of the payer (rule RETURN-1).
    pub has_return_address: bool,
    /// That of the payee's request. It fills the end of the memo, if that is free.
    pub order_reference: Option<OrderReference>,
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
    /// Signs the tag of the change output. `None` selects a fresh random key, and omits a change of 0.
    pub change_tag: Option<TagSigningKey>,
    pub clear_leg: Option<ClearLeg>,
}

/// Which inputs of a plan are shuffled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InputOrder {
    Shuffled,
    /// The plan's first input stays input 0, so its nullifier determines every output's `rho`.
    KeepFirst,
}

/// A plan with change and padding, in its final order. Only memos can still change.
pub struct ArrangedTransaction {
    plan: TransactionPlan,
    shape: Shape,
    nullifiers: Vec<Nullifier>,
}

/// A transaction that lacks only its proof. Its id is already final.
pub struct UnprovenTransaction {
    pub effects: Effects,
    pub witness: Witness,
    /// The openings of `effects.outputs`, in the same order.
    pub sent_notes: Vec<SentNote>,
    signature: Option<Signature>,
}

crate::impl_redacted_debug!(
    PlannedOutput,
    TransactionPlan,
    ArrangedTransaction,
    UnprovenTransaction
);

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
    #[error(transparent)]
    SmallOrderKey(#[from] SmallOrderKey),
    #[error(
        "TAG-1: the block at anchor_height={anchor_height} has no ledger time, which a tagged payment needs; sync after the network's upgrade"
    )]
    OldAnchor { anchor_height: u64 },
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
            ledger_expiry_ms: None,
            is_invoice: false,
            has_return_address: false,
            order_reference: None,
            part_index: 0,
        }
    }
}

impl TransactionPlan {
    /// Adds change, pads to the smallest shape that fits, shuffles and encrypts (rule PRIV-2).
    pub fn build(
        self,
        genesis: &Genesis,
        key: &SpendingKey,
        rng: &mut impl CryptoRng,
    ) -> Result<UnprovenTransaction, BuildError> {
        self.arrange(genesis, key.viewing_key(), InputOrder::Shuffled, rng)?
            .encrypt(genesis, key, rng)
    }

    /// The first step of [`Self::build`]: adds change, pads and shuffles.
    pub fn arrange(
        mut self,
        genesis: &Genesis,
        viewing_key: &ViewingKey,
        input_order: InputOrder,
        rng: &mut impl CryptoRng,
    ) -> Result<ArrangedTransaction, BuildError> {
        let change = self.compute_change(genesis)?;
        if change > 0 || self.change_tag.is_some() {
            self.outputs.push(PlannedOutput {
                tag: self.change_tag.take(),
                ..PlannedOutput::new(self.change_address.clone(), change, OutputRole::Change)
            });
        }
        let shape = self.pad_to_shape(viewing_key, rng)?;
        let fixed_count = usize::from(input_order == InputOrder::KeepFirst);
        self.inputs[fixed_count..].shuffle(rng);
        self.outputs.shuffle(rng);
        let nullifiers = (self.inputs.iter())
            .map(|input| input.note.derive_nullifier(viewing_key.nullifier_key))
            .collect();
        Ok(ArrangedTransaction {
            plan: self,
            shape,
            nullifiers,
        })
    }

    /// Returns the value that the outputs, the clear leg and the fee leave.
    pub fn compute_change(&self, genesis: &Genesis) -> Result<u64, BuildError> {
        let (debit_amount, credit_amount) = match self.clear_leg {
            None => (0, 0),
            Some(ClearLeg::Shield { debit_amount, .. }) => (debit_amount, 0),
            Some(ClearLeg::Unshield(credit)) => (0, credit.amount),
        };
        let input_values = self.inputs.iter().map(|input| input.note.value);
        let output_values = self.outputs.iter().map(|output| output.value);
        let available: u128 = input_values.chain([debit_amount]).map(u128::from).sum();
        let required: u128 = output_values
            .chain([credit_amount, genesis.fee.0])
            .map(u128::from)
            .sum();
        let change = available
            .checked_sub(required)
            .ok_or(BuildError::InsufficientInputs)?;
        change.try_into().map_err(|_| BuildError::AmountOverflow)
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
            expand_dummy_input(viewing_key, shard, &Zeroizing::new(rng.random()))
        });
        if output_count < shape.output_count() {
            let address = viewing_key.derive_address(shard, Diversifier(rng.random()));
            let padding = PlannedOutput::new(address, 0, OutputRole::Padding);
            self.outputs.resize(shape.output_count(), padding);
        }
        Ok(shape)
    }
}

impl ArrangedTransaction {
    /// Returns the nullifiers in their final order, those of dummies included.
    pub fn nullifiers(&self) -> &[Nullifier] {
        &self.nullifiers
    }

    /// Returns the outputs in their final order, change and padding included.
    pub fn outputs(&self) -> &[PlannedOutput] {
        &self.plan.outputs
    }

    /// Replaces the memo of `self.outputs()[output_index]`.
    pub fn set_memo(&mut self, output_index: usize, memo: Memo) {
        self.plan.outputs[output_index].memo = memo;
    }

    /// The second step of [`TransactionPlan::build`]: creates, encrypts and tags the outputs.
    pub fn encrypt(
        self,
        genesis: &Genesis,
        key: &SpendingKey,
        rng: &mut impl CryptoRng,
    ) -> Result<UnprovenTransaction, BuildError> {
        let Self {
            plan,
            shape,
            nullifiers,
        } = self;
        let viewing_key = key.viewing_key();
        let shard = plan.anchor_opening.shard;
        let (debit, credit) = match plan.clear_leg {
            None => (None, None),
            Some(ClearLeg::Shield {
                nonce,
                debit_amount: amount,
            }) => {
                let account = key.derive_clear_key().public_key();
                (
                    Some(ClearDebit {
                        account,
                        nonce,
                        amount,
                    }),
                    None,
                )
            }
            Some(ClearLeg::Unshield(credit)) => (None, Some(credit)),
        };
        let outputs = plan
            .outputs
            .into_iter()
            .enumerate()
            .map(|(index, planned)| {
                if genesis.get_shard(planned.address.shard).is_none() {
                    return Err(BuildError::UnknownShard {
                        shard: planned.address.shard,
                    });
                }
                let rho = derive_rho(shard, nullifiers[0], index);
                Ok(create_output(
                    viewing_key,
                    &plan.payment_id,
                    planned,
                    rho,
                    rng,
                )?)
            });
        let (outputs, sent_notes): (_, Vec<_>) = outputs.collect::<Result<_, _>>()?;
        let effects = Effects {
            shard,
            anchor_height: plan.anchor_opening.height,
            anchor: plan.anchor_opening.compute_anchor(),
            nullifiers,
            outputs,
            debit,
            credit,
        };
        let witness = Witness {
            shape,
            public_inputs: effects.compute_public_inputs(genesis),
            anchor_opening: plan.anchor_opening,
            spend_authority_secret: key.spend_authority_secret(),
            nullifier_key: viewing_key.nullifier_key,
            inputs: plan.inputs,
            outputs: sent_notes
                .iter()
                .map(|sent| sent.opened.note.clone())
                .collect(),
        };
        let signature = debit.map(|_| effects.sign(genesis.id(), &key.derive_clear_key()));
        Ok(UnprovenTransaction {
            effects,
            witness,
            sent_notes,
            signature,
        })
    }
}

/// Rule OUT-3: the seed depends on everything that it encrypts, so a generator that repeats, as
/// after a snapshot of a virtual machine, never encrypts two plaintexts under one key.
fn create_output(
    payer: &ViewingKey,
    payment_id: &PaymentId,
    planned: PlannedOutput,
    rho: FieldElement,
    rng: &mut impl CryptoRng,
) -> Result<(Output, SentNote), SmallOrderKey> {
    let PlannedOutput {
        address,
        value,
        role,
        memo,
        tag,
        part_index,
        has_return_address,
        order_reference,
        ..
    } = planned;
    let memo = order_reference.map_or_else(
        || memo.clone(),
        |reference| memo.append_reference(&reference),
    );
    let randomness = Zeroizing::new(rng.random::<[u8; 32]>());
    let contents = (rho, &address, value, &memo, role, payment_id, part_index);
    let contents = Zeroizing::new(encode(&contents));
    let seed = NoteSeed(*derive_secret(
        "shardnote 2 note seed",
        &[randomness.as_slice(), &payer.outgoing_key, &contents],
    ));
    // The payee learns the seed, but not the outgoing key.
    let tag = tag.unwrap_or_else(|| {
        TagSigningKey::derive(
            "shardnote 2 untagged signing key",
            &[&payer.outgoing_key, &seed.0],
        )
    });
    let record = PayerRecord {
        seed,
        address,
        role,
        payment_id: payment_id.clone(),
        part_index,
    };
    match has_return_address {
        true => Output::create_with_return_address(payer, record, value, rho, memo, &tag),
        false => Output::create(payer, record, value, rho, memo, &tag),
    }
}

/// Returns a zero-value input that is a function of the arguments. A shard accepts its nullifier
/// once, so at most one transaction that spends it is saved. Only a holder of `viewing_key` can
/// compute the nullifier, and only a holder of the spending key can publish it.
pub fn derive_dummy_input(
    viewing_key: &ViewingKey,
    network_id: &NetworkId,
    shard: ShardId,
    label: &[u8],
) -> InputWitness {
    let parts = [
        &viewing_key.outgoing_key[..],
        &encode(&(network_id, shard, label)),
    ];
    expand_dummy_input(
        viewing_key,
        shard,
        &derive_secret("shardnote 2 dummy seed", &parts),
    )
}

fn expand_dummy_input(viewing_key: &ViewingKey, shard: ShardId, seed: &[u8; 32]) -> InputWitness {
    let diversifier = Diversifier(*derive_secret("shardnote 2 dummy diversifier", &[seed]));
    let owner = viewing_key.derive_owner(diversifier);
    let rho = FieldElement::derive("shardnote 2 dummy rho", &[seed]);
    let blinding = FieldElement::derive("shardnote 2 dummy blinding", &[seed]);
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
