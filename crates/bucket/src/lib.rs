//! A test bucket that speaks S3 and misbehaves on request.
