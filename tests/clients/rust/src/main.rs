//! Usage: URL TOKEN. Inserts notes in each way that the client can until its input ends, and
//! prints each that is acknowledged.

use std::io::stdin;
use std::thread;

use libsql::{Builder, Connection, Result, Value, params};

const INSERT: &str = "INSERT INTO notes (body) VALUES (?1)";

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [_, url, token] = std::env::args().collect::<Vec<_>>().try_into().expect("URL TOKEN");
    // The crate's own connector comes with its `tls` feature, which takes long to build.
    let connector = hyper::client::HttpConnector::new();
    let db = Builder::new_remote(url, token).connector(connector).build().await?.connect()?;
    values_come_back(&db).await?;
    dropped_state_is_refused(&db).await?;

    let input = thread::spawn(|| stdin().lines().count());
    for n in (0..).take_while(|_| !input.is_finished()) {
        let body = format!("note {n}");
        match n % 4 {
            0 => assert_eq!(db.execute(INSERT, [&*body]).await?, 1),
            1 => {
                let mut rows = db.query(&format!("{INSERT} RETURNING body"), [&*body]).await?;
                assert_eq!(rows.next().await?.expect("a row").get::<String>(0)?, body);
            }
            2 => drop(
                db.execute_transactional_batch(&INSERT.replace("?1", &format!("'{body}'"))).await?,
            ),
            _ => match in_transaction(&db, &body).await {
                Err(error) if error.to_string().contains("TRANSACTION_LOST") => continue,
                ended => ended?,
            },
        }
        println!("{body}");
    }
    Ok(())
}

async fn in_transaction(db: &Connection, body: &str) -> Result<()> {
    let transaction = db.transaction().await?;
    transaction.prepare(INSERT).await?.execute([body]).await?;
    transaction.commit().await
}

/// The client closes its stream after a lone SAVEPOINT, and after a statement prepared before a BEGIN.
async fn dropped_state_is_refused(db: &Connection) -> Result<()> {
    let savepoint = db.execute("SAVEPOINT s", ()).await.map(drop);
    let insert = db.prepare(INSERT).await?;
    db.execute("BEGIN", ()).await?;
    for outcome in [savepoint, insert.run(["dropped"]).await] {
        assert!(outcome.is_err_and(|error| error.to_string().contains("STATEMENT_WITHOUT_EFFECT")));
    }
    assert!(!db.is_autocommit(), "the transaction goes on without that statement");
    db.execute("COMMIT", ()).await?;
    assert!(db.is_autocommit());
    Ok(())
}

async fn values_come_back(db: &Connection) -> Result<()> {
    let sent = params![Value::Null, i64::MIN, 0.1, "ü\"\\\n🐦", vec![0u8, 255]];
    let sent = sent.map(|value| value.expect("each is a value"));
    let row = db.query("SELECT ?, ?, ?, ?, ?", sent.to_vec()).await?.next().await?.expect("a row");
    for (column, value) in (0..).zip(sent) {
        assert_eq!(row.get_value(column)?, value);
    }
    Ok(())
}
