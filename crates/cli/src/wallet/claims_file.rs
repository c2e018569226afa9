//! The file of `claims fund`.

use std::{
    fs::File,
    io::{self, BufReader},
    path::PathBuf,
};

use clap::Args;
use shardnote_payroll_file::{BalanceFormat, BalanceRow, PayrollFileError};
use shardnote_wallet::{WalletError, claims::ClaimRow};

use super::payroll_file::TextArguments;

type Result<T> = std::result::Result<T, WalletError>;

#[derive(Args)]
pub(super) struct ClaimsFile {
    /// A CSV file with the columns `reference` and `amount`
    file: PathBuf,
    #[command(flatten)]
    text: TextArguments,
}

impl ClaimsFile {
    pub fn detect_format(&self) -> Result<BalanceFormat> {
        self.open_file()
            .map_err(WalletError::from_path(&self.file))?;
        BalanceFormat::detect(
            || self.open_file(),
            self.text.encoding,
            self.text.decimal_separator,
        )
        .map_err(convert_error)
    }

    /// Reads the file again, one row at a time.
    pub fn read_rows(
        &self,
        format: &BalanceFormat,
    ) -> Result<impl Iterator<Item = Result<ClaimRow>> + use<>> {
        let file = self
            .open_file()
            .map_err(WalletError::from_path(&self.file))?;
        Ok(format.read_rows(file).map(|row| {
            let BalanceRow {
                line_number,
                reference,
                amount,
            } = row.map_err(convert_error)?;
            Ok(ClaimRow {
                line_number,
                reference,
                amount,
            })
        }))
    }

    fn open_file(&self) -> io::Result<BufReader<File>> {
        File::open(&self.file).map(BufReader::new)
    }
}

fn convert_error(error: PayrollFileError) -> WalletError {
    WalletError::from_invalid_argument(error.to_string())
}
