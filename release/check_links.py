#!/usr/bin/env python3
"""Checks that each relative link in the Markdown files of a directory names a file and a heading."""

import re
import sys
from pathlib import Path


def list_anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_dead_links(page: Path) -> list[str]:
    dead_links = []
    for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", page.read_text()):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            dead_links.append(f"{page}: dead link {link}")
    return dead_links


def main() -> None:
    pages = [page for page in Path(sys.argv[1]).rglob("*.md") if "node_modules" not in page.parts]
    dead_links = [link for page in pages for link in find_dead_links(page)]
    sys.exit("\n".join(dead_links) or None)


if __name__ == "__main__":
    main()
