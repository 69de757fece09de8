// Takes a parcel's payment after a token, and prints the next token.
import { Client } from "rove-client";

const [parcel, token] = process.argv.slice(2);
const rove = new Client({ name: "bank", nodes: [process.env.ROVE_URL] });
await rove.import(token, () => {
  rove.emit("parcel", parcel, "paid");
  console.log(rove.export());
});
await rove.close();
