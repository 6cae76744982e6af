//! Every decoder, under damage and forgery. `ROOST_FUZZ_CASES` makes a run longer.

mod earlier;
mod formats;
mod frames;
mod hrana;
mod objects;
mod peers;
mod socket;
mod specimen;
