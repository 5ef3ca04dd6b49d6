# Sourced from the repository's root. Puts the stock tools that the tests drive on PATH, and installs those
# that are missing under target/tools. Only Debian's packages, if any are needed, ask for root.
tools="$PWD/target/tools"
export PATH="$tools/python/bin:$tools/conda/bin:$tools/cargo/bin:$tools/debian/usr/bin:$PATH"
export NODE_PATH="$tools/node/node_modules"

# Usage: need PROGRAM CONDA_PACKAGE DEBIAN_PACKAGE. Takes the conda-forge build where micromamba is at hand.
need() {
  command -v "$1" >/dev/null && return
  echo "installing $1" >&2
  if [ "$2" != - ] && command -v micromamba >/dev/null; then
    local verb=create
    [ -d "$tools/conda/conda-meta" ] && verb=install
    micromamba "$verb" --quiet --yes --prefix "$tools/conda" --channel conda-forge "$2"
  else
    debian "$3"
  fi
}

debian() {
  if ! command -v apt-get >/dev/null; then
    echo "the tests need what Debian packages as $1; install it, then run this again" >&2
    exit 1
  fi
  local root=(env DEBIAN_FRONTEND=noninteractive)
  [ "$(id -u)" = 0 ] || root=(sudo "${root[@]}")
  "${root[@]}" apt-get update -qq
  "${root[@]}" apt-get install -qq --no-install-recommends "$1" >/dev/null
}

need redis-server redis-server=8.8 redis-server
need kubectl kubernetes-client kubernetes-client
need chromium - chromium
need strip - binutils
need npm nodejs npm
need python3 python python3-venv
# Debian has no package of nextest, or of Valkey 9, without which fewer commands are compared.
if command -v micromamba >/dev/null; then
  # Apart and last, since it also has Redis's names.
  export PATH="$PATH:$tools/valkey/bin"
  command -v valkey-server >/dev/null ||
    micromamba create --quiet --yes --prefix "$tools/valkey" --channel conda-forge valkey-server=9.1
  # An S3 server, for the regression scripts of backups.
  [ -x "$tools/seaweedfs/bin/weed" ] ||
    micromamba create --quiet --yes --prefix "$tools/seaweedfs" --channel conda-forge seaweedfs=4.18
  need cargo-nextest cargo-nextest -
elif ! command -v cargo-nextest >/dev/null; then
  cargo install --locked --root "$tools/cargo" cargo-nextest@0.9.143
fi

# Unpacked, not installed, because the packages would also start servers. Debian 13 has promtool apart.
for program in prometheus promtool prometheus-redis-exporter; do
  command -v $program >/dev/null && continue
  echo "installing $program" >&2
  mkdir -p "$tools/debian"
  (
    cd "$tools/debian" || exit
    # Installing apt, which is there already, fetches the package lists that a new machine lacks.
    apt-get download -qq $program 2>/dev/null || { debian apt && apt-get download -qq $program; }
    dpkg --extract "$program"_*.deb . && rm "$program"_*.deb
  )
done

# Pinned, since a new release could bring a new lint or new habits. Delete target/tools after changing a version.
if [ ! -e "$tools/python/installed" ]; then
  python3 -c 'import ensurepip' 2>/dev/null || debian python3-venv
  python3 -m venv "$tools/python"
  "$tools/python/bin/pip" install --quiet --disable-pip-version-check \
    redis==8.2.1 valkey-glide==2.7.0 ruff==0.17.9 mypy==2.5.0
  touch "$tools/python/installed"
fi
[ -d "$NODE_PATH/redis" ] || npm install --silent --prefix "$tools/node" --save-exact ioredis@6.2.0 redis@6.4.0

# The pinned libraries of regressions/applications, apart from the others.
pins=(regressions/applications/{requirements.txt,package.json})
if ! cat "${pins[@]}" | cmp --quiet - "$tools/applications/installed"; then
  python3 -m venv "$tools/applications"
  "$tools/applications/bin/pip" install --quiet --disable-pip-version-check --requirement "${pins[0]}"
  cp "${pins[1]}" "$tools/applications"
  npm install --silent --ignore-scripts --prefix "$(realpath "$tools/applications")"
  cat "${pins[@]}" >"$tools/applications/installed"
fi
