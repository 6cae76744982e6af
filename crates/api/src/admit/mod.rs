pub mod shedding;
