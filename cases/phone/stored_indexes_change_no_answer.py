"""A phone answers as its device does, whether its name index and pages are half written, stored or damaged.

Trigger: a folder with clashing names and Live Photos. The page writes what it does for a large tree, is killed
meanwhile, and later has two thirds of those records deleted or overwritten. --control writes none.
"""

from household import start_household
from member_support import PAGE_SCRIPT
from phone_support import IS_CONTROL, require_condition, run_phone_case, start_phone, write_files

# The names of up to 8,192 rows are looked up without an index.
FILE_COUNT = 9000
QUERIES = [("list", {"path": "/All", "sort": sort, "order": order, "offset": offset, "limit": 300})
           for sort in ("name", "size", "modified") for order, offset in (("asc", 0), ("desc", 4000))]
QUERIES += [("search", {"rule": rule, "limit": 300}) for rule in ("img_12", "size:>90", "kind:video")]
READ_SCRIPT = """
return (await modules["offline/tree-reads.js"].readLocally(arguments[0], { query: arguments[1] })).json();
"""
WRITE_SCRIPT = "const written = modules['offline/index-writer.js'].writeIndexes(256);"
KEYS_SCRIPT = """
const { runTransaction } = modules["offline/database.js"];
const allKeys = (await runTransaction("chunks", "readonly", (store) => store.getAllKeys())).result;
const partitionKeys = allKeys.filter((key) => key[0] === "names" && key[1] >= 0);
const pageKeys = allKeys.filter((key) => / index.page/.test(key));
"""
DAMAGE_SCRIPT = """
await runTransaction("chunks", "readwrite", (store) => [...partitionKeys, ...pageKeys].forEach((key, index) => {
  if (index % 3 === 1) store.delete(key);
  if (index % 3 === 2) store.put(new ArrayBuffer(64), key);
}));
return pageKeys.length;
"""


def create_name(index: int) -> str:
    stem = f"IMG_{index // 6}" if index % 5 else f"only {index}"
    return f"{index % 3}/{stem}.{('JPG', 'MOV' if index % 4 == 0 else 'jpeg')[index // 3 % 2]}"


def describe_page(page: dict) -> list:
    return [page["total_count"], *((entry["id"], entry["name"]) for entry in page["entries"])]


def find_violation() -> str | None:
    with start_household("nas") as (root, nas):
        write_files(root / "disk", {create_name(index): f"{index}{'x' * (index % 101)}" for index in range(FILE_COUNT)})
        nas.add_volume(root / "disk")
        nas.call_api("PUT", "folders", {"rule": "ext:jpg,jpeg,mov show:copies"}, path="/All")
        require_condition(lambda: nas.call_api("GET", "list", path="/All")["total_count"] == FILE_COUNT, "all files")
        with start_phone(root, nas) as phone:
            phone.disconnect_network()

            def find_difference(state: str) -> str | None:
                for operation, query in QUERIES:
                    page = phone.run_script(PAGE_SCRIPT + READ_SCRIPT, operation, query)
                    if describe_page(page) != describe_page(nas.call_api("GET", operation, **query)):
                        return f"with {state} indexes, the phone answers {query} differently"
                return None

            if IS_CONTROL:
                return find_difference("no")
            phone.run_script(PAGE_SCRIPT + WRITE_SCRIPT)
            require_condition(lambda: phone.run_script(PAGE_SCRIPT + KEYS_SCRIPT + "return partitionKeys.length"),
                              "the first partitions")
            phone.kill_browser()
            phone.restart_browser()
            phone.run_script(PAGE_SCRIPT + WRITE_SCRIPT + "window.written = written;")
            if difference := find_difference("half written"):
                return difference
            phone.run_script("await window.written")
            if difference := find_difference("stored"):
                return difference
            if not phone.run_script(PAGE_SCRIPT + KEYS_SCRIPT + DAMAGE_SCRIPT):
                return "the phone has stored no pages"
            phone.restart_browser()
            return find_difference("damaged")


run_phone_case(find_violation)
