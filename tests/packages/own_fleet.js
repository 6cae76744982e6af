// The client's test fleet finds the command of the package that is installed beside it.
import { localFleet } from "roost-client/testing";

const fleet = await localFleet();
console.log(fleet.urls.length);
await fleet.stop();
