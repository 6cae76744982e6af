//! The keys and region that `aws configure` writes, which `object_store` does not read.

use std::collections::HashMap;
use std::path::PathBuf;
use std::{env, fs};

pub(super) struct Profile {
    pub keys: Option<Keys>,
    pub region: Option<String>,
    /// Whether either file has a setting for it.
    pub exists: bool,
}

pub(super) struct Keys {
    pub id: String,
    pub secret: String,
    pub token: Option<String>,
}

impl Profile {
    pub fn load() -> Self {
        let name = env::var("AWS_PROFILE").unwrap_or_else(|_| "default".into());
        let config = read("AWS_CONFIG_FILE", ".aws/config");
        let credentials = read("AWS_SHARED_CREDENTIALS_FILE", ".aws/credentials");
        Self::parse(&name, &config, &credentials)
    }

    fn parse(name: &str, config: &[u8], credentials: &[u8]) -> Self {
        let [config, credentials] = [config, credentials].map(crate::saved::text);
        let settings: HashMap<_, _> =
            section(&config, name).chain(section(&credentials, name)).collect();
        let get = |key| settings.get(key).map(|value| (*value).to_owned());
        let keys = get("aws_access_key_id").zip(get("aws_secret_access_key"));
        Self {
            keys: keys.map(|(id, secret)| Keys { id, secret, token: get("aws_session_token") }),
            region: get("region"),
            exists: !settings.is_empty(),
        }
    }
}

fn read(variable: &str, under_home: &str) -> Vec<u8> {
    let path = env::var_os(variable).map(PathBuf::from);
    let path = path.or_else(|| Some(env::home_dir()?.join(under_home)));
    path.and_then(|path| fs::read(path).ok()).unwrap_or_default()
}

fn section<'a>(file: &'a str, name: &'a str) -> impl Iterator<Item = (&'a str, &'a str)> {
    let opens = move |line: &str| {
        let title = line.strip_prefix('[').and_then(|line| Some(line.split_once(']')?.0));
        title.is_some_and(|title| title.strip_prefix("profile ").unwrap_or(title).trim() == name)
    };
    file.lines()
        .map(str::trim)
        .skip_while(move |line| !opens(line))
        .skip(1)
        .take_while(|line| !line.starts_with('['))
        .filter_map(|line| line.split_once('='))
        .map(|(key, value)| (key.trim(), value.trim()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_profile_takes_only_its_own_settings_from_both_files() {
        let config = "[default]\nregion = us-east-1\n[profile prod]\nregion = eu-west-1\n";
        let credentials = "[prod]\naws_access_key_id=ID\naws_secret_access_key = a=b\n\
                           [other]\naws_session_token = theirs\n";
        let [config, credentials] = [config, credentials].map(str::as_bytes);
        let profile = Profile::parse("prod", config, credentials);
        let keys = profile.keys.unwrap();
        assert_eq!((&*keys.id, &*keys.secret, keys.token), ("ID", "a=b", None));
        assert_eq!(profile.region.as_deref(), Some("eu-west-1"));
        assert!(Profile::parse("default", config, credentials).keys.is_none());
        assert!(!Profile::parse("prd", config, credentials).exists);
    }

    #[test]
    fn a_byte_order_mark_and_a_comment_hide_no_profile() {
        let config = "\u{feff}[default] # ours\r\nregion = eu-west-1\r\n";
        let utf_16 = Vec::from_iter(config.encode_utf16().flat_map(u16::to_le_bytes));
        for file in [config.as_bytes(), &utf_16] {
            assert_eq!(Profile::parse("default", file, b"").region.as_deref(), Some("eu-west-1"));
        }
    }
}
