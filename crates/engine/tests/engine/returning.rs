//! A RETURNING clause keeps its first row apart from the others.

use crate::harness::TestDatabase;

#[tokio::test(start_paused = true)]
async fn any_number_of_returned_rows_are_those_that_a_query_gives() {
    const COLUMNS: &str = "id, x, id / 2.0, NULL, hex(zeroblob(id * 3000)), zeroblob(id)";
    let mut client = TestDatabase::new().client();
    client.all_ok(&["CREATE TABLE t(id INTEGER PRIMARY KEY, x)", "CREATE TABLE n(i)"]).await;
    // The same compiled statements each time, so nothing may be left of an earlier run.
    for count in [0, 1, 3, 0, 2, 1, 5] {
        let fill =
            format!("INSERT INTO n SELECT value FROM json_each('[1,2,3,4,5]') LIMIT {count}");
        client.all_ok(&["DELETE FROM n", &fill, "REPLACE INTO t VALUES (2, 'old')"]).await;
        let query = format!("SELECT {COLUMNS} FROM t WHERE id IN n");
        for change in [
            "INSERT INTO t SELECT i, 'new' FROM n WHERE true ON CONFLICT DO UPDATE SET x = 'met'",
            "UPDATE t SET x = x || id WHERE id IN n",
        ] {
            let returned = client.sql(&format!("{change} RETURNING {COLUMNS}")).await;
            assert_eq!(returned, client.sql(&query).await, "{change}, of {count}");
            assert!(returned.len() >= 6000 * count);
        }
        let before = client.sql(&query).await;
        assert_eq!(
            client.sql(&format!("DELETE FROM t WHERE id IN n RETURNING {COLUMNS}")).await,
            before
        );
    }
}
