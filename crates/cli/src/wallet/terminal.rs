//! Reads a secret of several lines from a terminal, so that no line of it reaches the shell.

use std::io::{self, ErrorKind, Stdin};
use std::os::fd::AsFd;

use nix::{
    poll::{PollFd, PollFlags, poll},
    sys::termios::{LocalFlags, SetArg, SpecialCharacterIndices, Termios, tcgetattr, tcsetattr},
    unistd::read,
};
use zeroize::Zeroizing;

/// A line that follows within this time belongs to the same paste.
const PASTE_TIMEOUT_MS: u16 = 300;
const INTERRUPT: u8 = 0x03;
const END_OF_FILE: u8 = 0x04;
const BACKSPACE: u8 = 0x08;
const DELETE: u8 = 0x7f;

/// Stdin without echo and line buffering. Dropping it restores both, and discards unread input.
pub(super) struct HiddenInput {
    stdin: Stdin,
    original_settings: Termios,
}

impl HiddenInput {
    pub fn open() -> io::Result<Self> {
        let stdin = io::stdin();
        let original_settings = tcgetattr(&stdin)?;
        let mut settings = original_settings.clone();
        settings.local_flags &= !(LocalFlags::ECHO | LocalFlags::ICANON | LocalFlags::ISIG);
        settings.control_chars[SpecialCharacterIndices::VMIN as usize] = 1;
        tcsetattr(&stdin, SetArg::TCSANOW, &settings)?;
        Ok(Self {
            stdin,
            original_settings,
        })
    }

    /// Reads until the text `is_complete` or a line is empty, and no further input follows at once.
    /// Bytes beyond `max_byte_count` are read and dropped.
    pub fn read_lines(
        &self,
        max_byte_count: usize,
        is_complete: impl Fn(&str) -> bool,
    ) -> io::Result<Zeroizing<Vec<u8>>> {
        let mut text = Zeroizing::new(Vec::with_capacity(max_byte_count));
        let mut previous_byte = b'\n';
        loop {
            let mut byte = END_OF_FILE;
            read(&self.stdin, std::slice::from_mut(&mut byte))?;
            match byte {
                END_OF_FILE => return Ok(text),
                INTERRUPT => return Err(ErrorKind::Interrupted.into()),
                // A character ends with any number of UTF-8 continuation bytes.
                BACKSPACE | DELETE => while text.pop().is_some_and(|byte| byte >> 6 == 0b10) {},
                _ if text.len() < max_byte_count => text.push(byte),
                _ => {}
            }
            let may_end = byte == b'\n'
                && (previous_byte == b'\n' || str::from_utf8(&text).is_ok_and(&is_complete));
            if may_end && !self.wait_for_input()? {
                return Ok(text);
            }
            previous_byte = byte;
        }
    }

    fn wait_for_input(&self) -> io::Result<bool> {
        let descriptor = PollFd::new(self.stdin.as_fd(), PollFlags::POLLIN);
        Ok(poll(&mut [descriptor], PASTE_TIMEOUT_MS)? > 0)
    }
}

impl Drop for HiddenInput {
    fn drop(&mut self) {
        // This fails only if the terminal is closed.
        let _ = tcsetattr(&self.stdin, SetArg::TCSAFLUSH, &self.original_settings);
    }
}
