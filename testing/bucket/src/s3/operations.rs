//! The operations that the bucket has. `s3s` answers all others with NotImplemented.

use s3s::{S3, S3Request, S3Response, S3Result, dto};

use super::{list, multipart, objects, settings};

type Reply<T> = S3Result<S3Response<T>>;

pub(super) struct Operations;

#[async_trait::async_trait]
impl S3 for Operations {
    async fn put_object(
        &self,
        request: S3Request<dto::PutObjectInput>,
    ) -> Reply<dto::PutObjectOutput> {
        let headers = settings::headers(&request, &request.input.key);
        Ok(S3Response::with_headers(objects::put(request).await?, headers))
    }

    async fn copy_object(
        &self,
        request: S3Request<dto::CopyObjectInput>,
    ) -> Reply<dto::CopyObjectOutput> {
        objects::copy(request).await.map(S3Response::new)
    }

    async fn get_object(
        &self,
        request: S3Request<dto::GetObjectInput>,
    ) -> Reply<dto::GetObjectOutput> {
        let headers = settings::headers(&request, &request.input.key);
        Ok(S3Response::with_headers(objects::get(request).await?, headers))
    }

    async fn head_object(
        &self,
        request: S3Request<dto::HeadObjectInput>,
    ) -> Reply<dto::HeadObjectOutput> {
        let headers = settings::headers(&request, &request.input.key);
        Ok(S3Response::with_headers(objects::head(request).await?, headers))
    }

    async fn delete_object(
        &self,
        request: S3Request<dto::DeleteObjectInput>,
    ) -> Reply<dto::DeleteObjectOutput> {
        objects::delete(request).await.map(S3Response::new)
    }

    async fn delete_objects(
        &self,
        request: S3Request<dto::DeleteObjectsInput>,
    ) -> Reply<dto::DeleteObjectsOutput> {
        objects::delete_batch(request).await.map(S3Response::new)
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<dto::ListObjectsV2Input>,
    ) -> Reply<dto::ListObjectsV2Output> {
        list::list(request).await.map(S3Response::new)
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<dto::CreateMultipartUploadInput>,
    ) -> Reply<dto::CreateMultipartUploadOutput> {
        multipart::create(request).await.map(S3Response::new)
    }

    async fn upload_part(
        &self,
        request: S3Request<dto::UploadPartInput>,
    ) -> Reply<dto::UploadPartOutput> {
        multipart::add_part(request).await.map(S3Response::new)
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<dto::CompleteMultipartUploadInput>,
    ) -> Reply<dto::CompleteMultipartUploadOutput> {
        multipart::complete(request).await.map(S3Response::new)
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<dto::AbortMultipartUploadInput>,
    ) -> Reply<dto::AbortMultipartUploadOutput> {
        multipart::abort(request).await.map(S3Response::new)
    }

    async fn get_bucket_lifecycle_configuration(
        &self,
        request: S3Request<dto::GetBucketLifecycleConfigurationInput>,
    ) -> Reply<dto::GetBucketLifecycleConfigurationOutput> {
        settings::lifecycle(request).map(S3Response::new)
    }

    async fn get_bucket_versioning(
        &self,
        request: S3Request<dto::GetBucketVersioningInput>,
    ) -> Reply<dto::GetBucketVersioningOutput> {
        settings::versioning(request).map(S3Response::new)
    }

    async fn get_object_lock_configuration(
        &self,
        request: S3Request<dto::GetObjectLockConfigurationInput>,
    ) -> Reply<dto::GetObjectLockConfigurationOutput> {
        settings::object_lock(request).map(S3Response::new)
    }

    /// Every bucket exists already.
    async fn create_bucket(
        &self,
        _: S3Request<dto::CreateBucketInput>,
    ) -> Reply<dto::CreateBucketOutput> {
        Ok(S3Response::new(Default::default()))
    }

    async fn head_bucket(
        &self,
        _: S3Request<dto::HeadBucketInput>,
    ) -> Reply<dto::HeadBucketOutput> {
        Ok(S3Response::new(Default::default()))
    }
}
