CREATE TABLE `notes` (
	`id` integer PRIMARY KEY NOT NULL,
	`body` text
);
--> statement-breakpoint
INSERT INTO `notes` (`body`) VALUES ('migrated');
