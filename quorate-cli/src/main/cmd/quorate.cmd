@echo off
rem Starts the JVM on Windows. QUORATE_JAVA_OPTIONS adds or overrides flags.
setlocal
set "library=%~dp0..\lib"
set "java=java"
if defined JAVA_HOME set "java=%JAVA_HOME%\bin\java.exe"
set "options=-XX:TieredStopAtLevel=1 -XX:-UsePerfData"
if "%~1"=="node" set "options=-XX:CICompilerCount=2 -XX:FreqInlineSize=50 -XX:MaxInlineLevel=5 -XX:InlineSmallCode=500 -Xms40m -Xmx1g -XX:NewRatio=3 -XX:-UsePerfData -XX:+ExitOnOutOfMemoryError"
if "%~1"=="gateway" set "options=-Xms96m"
set "options=%options% -Dsun.misc.unsafe.memory.access=allow --enable-native-access=ALL-UNNAMED"
set "class_path=%library%\quorate.jar;%library%\quorate-testkit.jar"
"%java%" -XX:+UseSerialGC %options% %QUORATE_JAVA_OPTIONS% -cp "%class_path%" org.quorate.cli.QuorateCommand %*
exit /b %errorlevel%
