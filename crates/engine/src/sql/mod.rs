//! How a statement is compiled and run on a connection, and what its failure means.

mod errors;
mod intent;
pub mod schema;
mod settings;
mod statement;
mod violations;

pub use errors::{KEYS_ARE_ON, PARSE_ERROR, explain, is_constraint, out_of_memory, out_of_time};
pub use intent::{Intent, intent};
pub use schema::{
    check_schema_opens, check_schema_size, forget_empty_temp, has_temp_trigger, is_temp_empty,
    refresh_schema, temp_hides_a_name,
};
pub use settings::{KeysDefault, KeysPragma, Settings, Untold};
pub use statement::{
    Failure, NO_STATEMENT, bind, check_text, compile, compile_afresh, compile_first,
    parameter_name, run, run_own, with_own,
};
pub use violations::check_violations;
