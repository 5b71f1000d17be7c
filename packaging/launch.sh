# shellcheck shell=bash
# Starts the JVM. Sourced by the checkout's launcher and by the installed one.

# Sets command_name to the first argument that is neither an option nor the value of --home.
parse_command_name() {
  command_name=
  while (($# > 0)); do
    case $1 in
      --home) shift ;;
      -*) ;;
      *) command_name=$1 && return ;;
    esac
    shift || true
  done
}

# Sets jvm_profile, which names the command's option files, and aot_cache_name.
# shellcheck disable=SC2034 # The launchers read aot_cache_name.
select_jvm_profile() {
  case $command_name in
    serve | relay | demo | bench | bench-device | bench-phones | simulate | check) jvm_profile=server aot_cache_name=server.aot ;;
    *) jvm_profile=client aot_cache_name=client.aot ;;
  esac
}

# Usage: exec_jvm JAVA OPTIONS_DIRECTORY AOT_CACHE CLASS_PATH MAIN_CLASS [ARGUMENT...]
exec_jvm() {
  local java=$1 options_directory=$2 aot_cache=$3 class_path=$4 main_class=$5
  shift 5
  # The JVM decodes file names and arguments in the locale's encoding, and treats a locale that is
  # not installed as ASCII, so the user's own setting cannot be relied on.
  if [[ $OSTYPE == darwin* ]]; then export LC_ALL=en_US.UTF-8; else export LC_ALL=C.UTF-8; fi
  # Saves RocksDB from running ldd at each start.
  [[ $OSTYPE != linux-gnu* ]] || export ROCKSDB_MUSL_LIBC=false

  local options=("@$options_directory/common.options" "@$options_directory/$jvm_profile.options")
  [[ $OSTYPE != linux* || $HOSTTYPE != x86_64 ]] || options+=("@$options_directory/x86.options")
  if [[ ${command_name:-} =~ ^(serve|mount)$ ]]; then
    options+=("@$options_directory/device.options")
    # The JVM refuses a limit below the -Xms of that file.
    [[ ! ${HOMETREE_JAVA_OPTS:-} =~ -Xmx([0-9]{2}|1[0-2][0-9])[mM] ]] || options+=("-Xms${BASH_REMATCH[1]}m")
    if [[ $OSTYPE == linux-gnu* && ${HOMETREE_JAVA_OPTS:-} =~ .*-Xmx([1-9][0-9]*)[mM] ]] && ((BASH_REMATCH[1] <= 256)); then
      options+=("@$options_directory/small-heap.options")
    fi
    export MALLOC_ARENA_MAX=${MALLOC_ARENA_MAX:-2} MALLOC_MMAP_THRESHOLD_=${MALLOC_MMAP_THRESHOLD_:-131072}
  fi
  [[ ${command_name:-} != relay ]] || options+=("@$options_directory/relay.options")
  if [[ ${command_name:-} == mount ]]; then
    options+=("@$options_directory/mount.options")
    # An open directory can hold millions of entries, which the serial collector would pause for.
    collector_file=$options_directory/server-gc.options
  fi
  [[ ! ${command_name:-} =~ ^(put|backup)$ ]] || options+=("@$options_directory/hashing.options")
  # The JVM refuses two collectors, whereas for every other option the last value wins.
  [[ ${HOMETREE_JAVA_OPTS:-} =~ \+Use[A-Za-z0-9]+GC ]] || options+=("@${collector_file:-$options_directory/$jvm_profile-gc.options}")
  [[ ! -f $aot_cache || ${HOMETREE_JAVA_OPTS:-} =~ -Xshare|AOT|SharedArchive ]] || options+=("-XX:AOTCache=$aot_cache")
  [[ ! -t 2 || ${TERM:-dumb} == dumb ]] || options+=(-Dhometree.interactive=true)
  [[ $OSTYPE != linux* ]] || options+=(-Dhometree.sharedMemoryDirectory=/dev/shm)
  set -f
  # shellcheck disable=SC2086 # HOMETREE_JAVA_OPTS is a list of options.
  exec "$java" "${options[@]}" ${HOMETREE_JAVA_OPTS:-} \
    -cp "$class_path${HOMETREE_CLASSPATH:+:$HOMETREE_CLASSPATH}" "$main_class" "$@"
}
