//! What `object_store` does not offer: the headers of a reply, and requests about the bucket itself.
//!
//! Its choice of address, proxy and credentials is not repeated here. A request about the bucket is
//! modelled on one that it made about an object, and goes through the same HTTP client.

use http::header::AUTHORIZATION;
use http::{HeaderMap, Request, Response, StatusCode, Uri};
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::azure::{AzureAuthorizer, AzureConfigKey, AzureCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpRequestBody, HttpResponse, HttpService,
};
use object_store::gcp::GcpCredentialProvider;
use object_store::path::Path;
use object_store::{ClientOptions, GetOptions, ObjectStore, PutOptions};

use super::Known;
use crate::bucket::client::{amazon, azure, google, region_of, sessions};
use crate::bucket::express::{self, Sessions};
use crate::bucket::location::{Cloud, Location};

pub(super) const SOFT_DELETE: &str = "fields=softDeletePolicy";

pub(super) struct Client {
    store: Box<dyn ObjectStore>,
    location: Location,
    signer: Signer,
}

enum Signer {
    Amazon { credentials: AwsCredentialProvider, region: String },
    Google { credentials: GcpCredentialProvider },
    Azure { credentials: AzureCredentialProvider, account: String },
}

/// A reply about an object, and how it was come by.
pub(super) struct Reply {
    pub headers: HeaderMap,
    pub bucket_url: String,
    was_signed: bool,
    http: HttpClient,
}

impl Client {
    pub fn new(location: &Location, endpoint: Option<&str>) -> object_store::Result<Self> {
        let (store, signer): (Box<dyn ObjectStore>, _) = match location.cloud {
            Cloud::Amazon => {
                let builder = amazon(&location.bucket, endpoint)?;
                let region = region_of(&builder);
                let credentials = builder.clone().build()?.credentials().clone();
                let tap =
                    TapConnector(sessions(&builder, credentials.clone(), Default::default())?);
                let store = builder
                    .with_credentials(credentials.clone())
                    .with_http_connector(tap)
                    .build()?;
                (Box::new(store), Signer::Amazon { credentials, region })
            }
            Cloud::Google => {
                let builder =
                    google(&location.bucket, endpoint).with_http_connector(TapConnector(None));
                let store = builder.build()?;
                let credentials = store.credentials().clone();
                (Box::new(store), Signer::Google { credentials })
            }
            Cloud::Azure => {
                let builder =
                    azure(&location.bucket, endpoint).with_http_connector(TapConnector(None));
                let account = builder.get_config_value(&AzureConfigKey::AccountName);
                let store = builder.build()?;
                let credentials = store.credentials().clone();
                (
                    Box::new(store),
                    Signer::Azure { credentials, account: account.unwrap_or_default() },
                )
            }
        };
        Ok(Self { store, location: location.clone(), signer })
    }

    pub async fn write(&self, key: &str) -> Known<Reply> {
        let path = self.path(key)?;
        let put = self.store.put_opts(&path, "witness".into(), PutOptions::default()).await;
        self.reply(&path, put.map_err(text)?.extensions)
    }

    /// The body is left unread.
    pub async fn read(&self, key: &str) -> Known<Reply> {
        let path = self.path(key)?;
        let got = self.store.get_opts(&path, GetOptions::default()).await;
        self.reply(&path, got.map_err(text)?.extensions)
    }

    /// `GET /BUCKET?query`. An error is worth another attempt, and an answer of any status is final.
    pub async fn ask_bucket(&self, model: &Reply, query: &str) -> Known<Response<String>> {
        let (bucket, url) = (&self.location.bucket, &model.bucket_url);
        let url = match &self.signer {
            Signer::Amazon { region, .. } => express::settings_url(url, bucket, region),
            // Only its JSON API has this.
            Signer::Google { .. } if query == SOFT_DELETE => {
                format!("{}/storage/v1/b/{bucket}", url.rsplit_once('/').map_or(&**url, |it| it.0))
            }
            _ => url.clone(),
        };
        let request = Request::get(format!("{url}?{query}"));
        let mut request = request.body(HttpRequestBody::empty()).map_err(text)?;
        if model.was_signed {
            self.signer.sign(&mut request).await.map_err(text)?;
        }
        let (head, body) = model.http.execute(request).await.map_err(text)?.into_parts();
        if head.status.is_server_error() && head.status != StatusCode::NOT_IMPLEMENTED
            || head.status == StatusCode::TOO_MANY_REQUESTS
        {
            return Err(format!("the store answers {}", head.status));
        }
        let body = body.bytes().await.map_err(text)?;
        Ok(Response::from_parts(head, String::from_utf8_lossy(&body).into_owned()))
    }

    fn path(&self, key: &str) -> Known<Path> {
        Path::parse(format!("{}{key}", self.location.prefix)).map_err(text)
    }

    fn reply(&self, path: &Path, mut extensions: http::Extensions) -> Known<Reply> {
        let Tapped { uri, was_signed, headers, http } =
            extensions.remove().ok_or("the reply's headers were lost")?;
        // Google's URLs escape the slashes of a key.
        let is_google = matches!(self.signer, Signer::Google { .. });
        let key_segments = if is_google { 1 } else { path.parts().count() };
        Ok(Reply { headers, bucket_url: without_segments(&uri, key_segments), was_signed, http })
    }
}

impl Signer {
    async fn sign(&self, request: &mut HttpRequest) -> object_store::Result<()> {
        match self {
            Self::Amazon { credentials, region } => {
                let credential = credentials.get_credential().await?;
                AwsAuthorizer::new(&credential, "s3", region).try_authorize(request, None)
            }
            Self::Google { credentials } => {
                let bearer = format!("Bearer {}", credentials.get_credential().await?.bearer);
                request.headers_mut().extend(bearer.parse().map(|value| (AUTHORIZATION, value)));
                Ok(())
            }
            Self::Azure { credentials, account } => {
                let credential = credentials.get_credential().await?;
                AzureAuthorizer::new(&credential, account).try_authorize(request)
            }
        }
    }
}

fn without_segments(uri: &Uri, count: usize) -> String {
    let path = uri.path().rsplitn(count + 1, '/').last().filter(|path| !path.is_empty());
    let authority = uri.authority().map_or("", |authority| authority.as_str());
    format!("{}://{authority}{}", uri.scheme_str().unwrap_or("https"), path.unwrap_or("/"))
}

fn text(error: impl ToString) -> String {
    error.to_string()
}

#[derive(Debug)]
struct TapConnector(Option<Sessions>);

/// Puts a [`Tapped`] in each reply's extensions, which `object_store` hands on.
#[derive(Debug)]
struct Tap(HttpClient);

#[derive(Clone)]
struct Tapped {
    uri: Uri,
    was_signed: bool,
    headers: HeaderMap,
    http: HttpClient,
}

impl HttpConnector for TapConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Tap(express::connect(self.0.as_ref(), options)?)))
    }
}

#[async_trait::async_trait]
impl HttpService for Tap {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let uri = request.uri().clone();
        // Azure's shared access signatures travel in the query.
        let was_signed = request.headers().contains_key(AUTHORIZATION) || uri.query().is_some();
        let mut response = self.0.execute(request).await?;
        let (headers, http) = (response.headers().clone(), self.0.clone());
        response.extensions_mut().insert(Tapped { uri, was_signed, headers, http });
        Ok(response)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bucket_may_be_named_in_the_path_or_in_the_host() {
        let bucket_of = |url: &str| without_segments(&url.parse().unwrap(), 2);
        assert_eq!(bucket_of("http://store:9000/b/roost/fleet?sig=x"), "http://store:9000/b");
        assert_eq!(bucket_of("https://b.store/roost/fleet"), "https://b.store/");
    }
}
